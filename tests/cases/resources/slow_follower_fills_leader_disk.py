"""One slow follower stops the leader's log compaction, until the leader's disk is full and its process exits.

Trigger: three voters with default settings, each on a file system of the documented size (four times the snapshot plus
1 GB; here 1,100 MB for a snapshot under 20 MB). The link to one follower carries 1 MB/s, which is less than the writes.
Expected (Progress, docs/store.md "Reserve four times the snapshot's size plus 1 GB", "This much log is kept for lagging
followers"): the leader keeps about 128 MiB of log before its snapshot, and the follower gets a snapshot.
Got: the leader deletes no segment while the follower keeps answering, and exits with "No space left on device".
`--control` leaves the link at full speed.
"""

import subprocess
import threading
import time

from driver.addresses import get_address
from driver.case import IS_CONTROL, run_case
from driver.rules import build_rules
from driver.store_cluster import TmpfsCluster

DISK_BYTES = 1100 * 10**6
WRITTEN_BYTES = 1500 * 10**6
RULE_COUNT, DESCRIPTION_BYTES = 1000, 1000
WRITE_TIMEOUT_SECONDS = 110


class SmallDiskCluster(TmpfsCluster):
    disk_size = DISK_BYTES

    def measure_disk_megabytes(self, store):
        return int(
            subprocess.check_output(["df", "--output=used", "-B1000000", self.get_data_directory(store)]).split()[1]
        )


def limit_bandwidth(store):
    commands = [
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 8mbit burst 128k quantum 65536",
        "qdisc add dev lo parent 1:1 pfifo limit 64",
        f"filter add dev lo parent 1: protocol ip u32 match ip dst {get_address(store)}/32 flowid 1:1",
    ]
    for command in commands:
        subprocess.run(["tc", *command.split()], check=True)


def check_case():
    with SmallDiskCluster() as cluster:
        leader = cluster.find_leader()
        slow_follower, other_follower = [store for store in cluster.stores if store != leader]
        if not IS_CONTROL:
            limit_bandwidth(slow_follower)
        bodies = [{"rules": build_rules(RULE_COUNT, port, DESCRIPTION_BYTES)} for port in (1000, 1001)]
        statuses, is_done = [], threading.Event()

        def write_policies(policy):
            write_count = 0
            while not is_done.is_set():
                write_count += 1
                statuses.append(
                    cluster.send_request(
                        "PUT", f"/v1/policies/acme.{policy}", bodies[write_count % 2], leader, timeout=5
                    )[0]
                )

        writers = [threading.Thread(target=write_policies, args=(policy,)) for policy in ("first", "second")]
        [writer.start() for writer in writers]
        deadline, peaks = time.monotonic() + WRITE_TIMEOUT_SECONDS, dict.fromkeys(cluster.stores, 0)
        count_written_bytes = lambda: statuses.count(200) * RULE_COUNT * DESCRIPTION_BYTES
        while (
            count_written_bytes() < WRITTEN_BYTES
            and all(map(cluster.is_running, cluster.stores))
            and time.monotonic() < deadline
        ):
            peaks = {store: max(peak, cluster.measure_disk_megabytes(store)) for store, peak in peaks.items()}
            time.sleep(0.2)
        is_done.set()
        [writer.join() for writer in writers]
        print(
            f"leader {leader}, slow follower {slow_follower}; wrote {count_written_bytes() // 10**6} MB; peak MB {peaks}; "
            f"snapshot bytes {cluster.get_raft_metrics(other_follower).get('snapshot_bytes')}"
        )
        exited = [store for store in cluster.stores if not cluster.is_running(store)]
        if exited:
            return True, f"{exited[0]} exited: {cluster.read_log(exited[0]).splitlines()[-1]}"
        if count_written_bytes() < DISK_BYTES * 1.1:
            raise RuntimeError(f"only {count_written_bytes()} bytes were written in {WRITE_TIMEOUT_SECONDS} s")
        return False, "every node stayed within its disk"


run_case(check_case)
