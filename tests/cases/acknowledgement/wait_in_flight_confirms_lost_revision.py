"""`/v1/changes` answers `enforced` for a lost write, if the request is in flight during the recovery.

Trigger: the leader is cut off with uncommitted writes in its log, and is paused. The next leader commits a revocation while the
VM's host is down. The two other voters then lose their disks. The client of the revocation sends its wait to the paused leader,
which is resumed.
Expected (P1, docs/store.md): 410 for the revision of the revocation.
Got: 200 `enforced`, while the revoked rule is in force.
`--control` sends the wait after the recovery.
"""

import concurrent.futures
import signal
import subprocess
import time
from pathlib import Path

from driver.addresses import get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

TAIL_WRITE_COUNT = 30
# The cut-off leader takes writes for half of this time.
STORE_FLAGS = ["--election-timeout-ms", "2000"]


def has_orphaned_sockets(stores, peer):
    sources = " or ".join(f"src {get_address(store)}" for store in stores)
    command = ["ss", "-Htn", f"( {sources} ) and dst {get_address(peer)}"]
    return bool(subprocess.run(command, capture_output=True, text=True, check=True).stdout)


def check_promise():
    # A machine that loses power retransmits nothing. This setting belongs to the script's network namespace.
    Path("/proc/sys/net/ipv4/tcp_orphan_retries").write_text("1")
    with Cluster(
        relay_count=0, host_count=1, lease_ms=2000, store_flags=[*(STORE_FLAGS), "--witnesses", "0"], settle_seconds=1
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.stop_nodes("host-0")
        old_leader = cluster.get_status()["leader"]
        others = [store for store in cluster.stores if store != old_leader]
        with concurrent.futures.ThreadPoolExecutor(1) as client:
            send_read = lambda path: client.submit(cluster.send_request, "GET", path, None, old_leader)
            # This opens the connection of the client's thread.
            require(send_read("/v1/policies").result()[0] == 200, "the first read failed")
            cluster.isolate_nodes(old_leader)

            def send_write(index):
                path = f"/v1/policies/other.p{index}?timeout_ms=200"
                return cluster.send_request("PUT", path, {"rules": []}, store=old_leader)[0]

            with concurrent.futures.ThreadPoolExecutor(TAIL_WRITE_COUNT) as pool:
                statuses = list(pool.map(send_write, range(TAIL_WRITE_COUNT)))
            cluster.signal_nodes(signal.SIGSTOP, old_leader)
            require(200 not in statuses, "the cut-off leader confirmed a write")
            # The cut-off leader's own entries may precede its writes.
            for index in range(TAIL_WRITE_COUNT // 3):
                cluster.call_api("PUT", f"/v1/policies/other.lost{index}", {"rules": []}, store=others[0])
            status, change = cluster.send_request("PUT", "/v1/policies/acme.web?wait=false", {"rules": []}, others[0])
            require(status == 202, f"the revocation got {status}: {change}")
            cluster.stop_nodes(*others)
            cluster.clear_runtime_directories(*others)
            for store in others:
                cluster.replace_disk(store)
            require(wait_until(lambda: not has_orphaned_sockets(others, old_leader), 30) is not None, "sockets remain")
            cluster.block_links([])
            cluster.start_nodes(*others, "host-0")
            wait_path = f"/v1/changes/{change['revision']}"
            future = None if IS_CONTROL else send_read(wait_path)
            time.sleep(0.5)
            cluster.signal_nodes(signal.SIGCONT, old_leader)
            is_open = wait_until(lambda: cluster.is_forwarded("host-0", "web", 1000), 25) is not None
            require(is_open, f"host-0 drops the packet: {cluster.get_status()}")
            status, reply = (future or send_read(wait_path)).result()
        cluster.forget_connections()
        later_status = cluster.send_request("GET", wait_path)[0]
        require(cluster.is_forwarded("host-0", "web", 1000), "the revocation was not lost")
        summary = (
            f"the revoked rule is in force; its revocation's revision gets {status}: {reply}, and later {later_status}"
        )
        return status == 200, summary


run_case(check_promise)
