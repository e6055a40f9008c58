"""A rebooted voter with a slow disk is never admitted while writes continue, so one more failure stops the store.

Trigger: three voters, under 100 small writes per second. One follower reboots, and its disk takes 400 ms per `fdatasync`.
It keeps up with the log, under one second behind. Later the leader's machine fails.
Expected (docs/store.md; "Nodes may ... return with a slow ... disk"): the node rejoins by itself, and the two remaining voters
continue, as they do with the same disk and no reboot.
Got: the node stays a learner, because promotion needs it to reach the commit index within 300 ms. After the leader's
failure there is no majority, and recovery waits for every voter.
`--control` restarts the process without a reboot, with the same slow disk. Needs strace.
"""

import subprocess
import threading

from driver.addresses import LINK_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.rules import build_rules
from driver.store_cluster import StoreCluster
from driver.waiting import wait_until

SYNC_DELAY_MS, ADMISSION_TIMEOUT_SECONDS, WRITE_TIMEOUT_SECONDS = 400, 45, 20


def block_inbound_connections(store):
    """`Cluster.block_links` removes the rule."""
    rule = f"ip daddr {get_address(store)} tcp dport {LINK_PORT} reject with tcp reset"
    script = f"table ip faults {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def check_case():
    with StoreCluster() as cluster:
        leader = cluster.find_leader()
        slow_follower, other_follower = [store for store in cluster.stores if store != leader]
        is_done = threading.Event()

        def write_policies():
            write_count = 0
            while not is_done.wait(0.01):
                write_count += 1
                cluster.send_request(
                    "PUT",
                    "/v1/policies/acme.load?timeout_ms=500",
                    {"rules": build_rules(1, 1 + write_count % 60000)},
                    leader,
                )

        threading.Thread(target=write_policies, daemon=True).start()
        cluster.stop_nodes(slow_follower)
        if not IS_CONTROL:
            cluster.clear_runtime_directories(slow_follower)
        # The log's writer starts with the join. The node must receive no entry until strace has attached to that thread.
        block_inbound_connections(slow_follower)
        cluster.start_nodes(slow_follower)
        tracer = cluster.delay_log_syncs(slow_follower, SYNC_DELAY_MS)
        cluster.block_links([])
        seconds = wait_until(lambda: cluster.is_ready(slow_follower), ADMISSION_TIMEOUT_SECONDS, 0.2)
        lag = cluster.get_raft_metrics(leader)["last_index"] - cluster.get_raft_metrics(slow_follower)["last_index"]
        cluster.stop_nodes(leader)
        is_done.set()
        can_write = lambda: (
            cluster.send_request("PUT", "/v1/policies/acme.after?timeout_ms=3000", {"rules": []}, other_follower)[0]
            == 200
        )
        write_seconds = wait_until(can_write, WRITE_TIMEOUT_SECONDS)
        tracer.terminate()
        admission = (
            f"not admitted after {ADMISSION_TIMEOUT_SECONDS} s"
            if seconds is None
            else f"admitted after {seconds:.1f} s"
        )
        service = (
            f"no write in {WRITE_TIMEOUT_SECONDS} s"
            if write_seconds is None
            else f"a write after {write_seconds:.1f} s"
        )
        return (
            seconds is None or write_seconds is None,
            f"{slow_follower} is {admission}, {lag} entries behind; after the leader's failure, {service}",
        )


run_case(check_case)
