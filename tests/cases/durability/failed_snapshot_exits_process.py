"""A snapshot that does not fit fills the disk, so that a concurrent log write fails and the process exits.

Trigger: each voter's disk has room for the log, but not for another snapshot (100 MB of state; 110 MB free before 68 MB of writes), while
policies of 1 MB are being replaced. `--snapshot-threshold-bytes` is 1 MiB.
Expected (docs/store.md "No space for a snapshot: It is logged, the log keeps growing"): no process exits while the log fits.
Got: the temporary snapshot file takes every free block before it fails. A log write in that interval gets ENOSPC, and
the process exits with tens of megabytes free.
`--control` leaves room for the snapshot.
"""

import shutil
import subprocess
import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.rules import build_rules
from driver.store_cluster import TmpfsCluster

POLICY_COUNT, ROUND_COUNT, ROUND_WRITE_COUNT = 100, 4, 68
FREE_BYTES, MIN_FREE_BYTES = 110 << 20, 8 << 20


class SmallDiskCluster(TmpfsCluster):
    disk_size = "700M"

    def get_free_bytes(self, store):
        return shutil.disk_usage(self.get_data_directory(store)).free

    def set_free_bytes(self, store, free_bytes):
        """Resizes the file system of `store`, so that `free_bytes` are unused."""
        size = shutil.disk_usage(self.get_data_directory(store)).used + free_bytes
        subprocess.run(["mount", "-o", f"remount,size={size}", self.get_data_directory(store)], check=True)


def check_case():
    with SmallDiskCluster(store_flags=["--snapshot-threshold-bytes", 1 << 20]) as cluster:
        leader = cluster.find_leader()
        bodies = [{"rules": build_rules(1000, port, 1000)} for port in (1000, 1001)]
        for index in range(POLICY_COUNT):
            cluster.call_api("PUT", f"/v1/policies/acme.p{index}", bodies[0], leader)

        def write_policy(index):
            for write_index in range(ROUND_WRITE_COUNT // 2):
                if all(map(cluster.is_running, cluster.stores)):
                    cluster.send_request(
                        "PUT", f"/v1/policies/acme.p{index}?timeout_ms=2000", bodies[1 - write_index % 2], leader
                    )

        for round_index in range(ROUND_COUNT):
            time.sleep(2)
            for store in cluster.stores:
                cluster.set_free_bytes(store, 400 << 20 if IS_CONTROL else FREE_BYTES)
            writers = [threading.Thread(target=write_policy, args=(index,)) for index in range(2)]
            [writer.start() for writer in writers]
            [writer.join() for writer in writers]
            time.sleep(1)
            exited = [store for store in cluster.stores if not cluster.is_running(store)]
            if exited:
                free_bytes = {store: cluster.get_free_bytes(store) for store in exited}
                if max(free_bytes.values()) < MIN_FREE_BYTES:
                    raise RuntimeError(f"the log itself has filled the disk; free bytes: {free_bytes}")
                print(*cluster.read_log(exited[0]).splitlines()[-2:], sep="\n")
                return True, f"round {round_index}: " + ", ".join(
                    f"{store} exited with {size >> 20} MiB free" for store, size in free_bytes.items()
                )
        failure_count = sum(cluster.read_log(store).count("cannot write a snapshot") for store in cluster.stores)
        return False, f"no process exited; {failure_count} snapshots failed"


run_case(check_case)
