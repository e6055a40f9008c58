"""A voter whose log has an unreadable sector exits at every start, instead of treating the log as damaged.

Trigger: a follower restarts, and reads of its first log segment fail with EIO. The other two voters have a leader.
Expected (docs/store.md, Recovery; "Nodes may ... return with a ... damaged disk"): the damage is reported, the file is kept as
`*.damaged`, and the node rejoins, as it does when the same bytes are readable and wrong.
Got: the process exits with "Input/output error" at each start, until an operator empties the directory.
`--control` overwrites a byte of the segment instead. Needs strace.
"""

import signal

from driver.case import IS_CONTROL, run_case
from driver.rules import build_rules
from driver.store_cluster import StoreCluster
from driver.waiting import wait_until

START_COUNT = 5


class UnreadableFileCluster(StoreCluster):
    unreadable_path = None

    def build_command(self, node):
        injection = [
            "strace",
            "-f",
            "-o",
            "/dev/null",
            "-P",
            str(self.unreadable_path),
            "-e",
            "trace=pread64,read",
            "-e",
            "inject=pread64,read:error=EIO",
        ]
        return (injection if self.unreadable_path else []) + super().build_command(node)


def check_case():
    with UnreadableFileCluster() as cluster:
        for port in range(1, 20):
            cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": build_rules(1, port)})
        leader = cluster.find_leader()
        follower = next(store for store in cluster.stores if store != leader)
        cluster.stop_nodes(follower)
        segment = min(cluster.get_data_directory(follower).glob("log-*"))
        if IS_CONTROL:
            with open(segment, "r+b") as file:
                file.write(b"\xff")
        for _ in range(START_COUNT):
            # The fault belongs to the file, so it ends once the node has renamed or replaced that file.
            is_repaired = any(cluster.get_data_directory(follower).glob("*.damaged"))
            cluster.unreadable_path = None if IS_CONTROL or is_repaired else segment
            cluster.start_nodes(follower)
            wait_until(lambda: cluster.is_ready(follower) or not cluster.is_running(follower), 15)
            if cluster.is_ready(follower):
                return False, f"{follower} rejoined"
            cluster.stop_nodes(follower, signal_number=signal.SIGTERM)
        return True, f"{follower} failed {START_COUNT} starts: {cluster.read_log(follower).splitlines()[-1]}"


run_case(check_case)
