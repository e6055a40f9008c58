#!/usr/bin/env python3
"""`store init` as root after the data directory was moved aside still leaves a first-start file that the service cannot delete.

Needs real root. The store nodes run as another user, and `start_nodes` changes owners as systemd's StateDirectory does.
Trigger: docs/store.md, "Starting a new history", with a voter that never returns and is still in `stores`. Step 2 moves the
directory's contents. With --skip-step it moves the directory itself, as in release 0.2, so step 3 creates one that belongs to root.
Expected (docs/store.md: "the first start of a cluster of several voters ignores other addresses"): the new voters elect a leader.
--control: the directory is created again for the service's user, as the package does.
"""

import os
import shutil
import subprocess
import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.waiting import wait_until

SERVICE_UID = 4321


class ServiceCluster(Cluster):
    do_stores_list_pool = True

    def build_command(self, node):
        user_flags = [f"--reuid={SERVICE_UID}", f"--regid={SERVICE_UID}", "--clear-groups"]
        return ["setpriv", *user_flags, *super().build_command(node)]

    def start_nodes(self, *nodes, flags=()):
        subprocess.run(["chown", "-R", f"{SERVICE_UID}:{SERVICE_UID}", self.directory], check=True)
        super().start_nodes(*nodes, flags=flags)

    def create_store_directory(self):
        self.get_data_directory("store-0").mkdir(mode=0o700, parents=True)
        os.chown(self.get_data_directory("store-0"), SERVICE_UID, SERVICE_UID)


def list_violations():
    cluster = ServiceCluster(
        relay_count=0, host_count=1, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    )
    cluster.create_store_directory()
    with cluster:
        require(not list_first_start_files(), "the first installation left its file")
        cluster.stop_nodes(*cluster.stores)
        source_flags = []
        for store in ("store-0", "store-1"):
            data_directory, old_directory = cluster.get_data_directory(store), cluster.directory / f"old-{store}"
            if IS_CONTROL or "--skip-step" in sys.argv:
                shutil.move(data_directory, old_directory)
            else:
                old_directory.mkdir()
                for path in list(data_directory.iterdir()):
                    shutil.move(path, old_directory)
            source_flags += ["--from-data-directory", cluster.directory / f"old-{store}"]
        if IS_CONTROL:
            cluster.create_store_directory()
        cluster.stores = ["store-0", "store-1", "store-3"]
        cluster.initialize_store(*source_flags, "--confirm-stopped", "--resume-with-old-rules")
        cluster.start_nodes(*cluster.stores)
        if wait_until(lambda: cluster.get_status().get("leader"), 30) is not None:
            return []
        print(cluster.read_log("store-0").splitlines()[-1])
        return [f"no leader after 30 s, and {list_first_start_files()} remains"]


def list_first_start_files():
    return [name for name in os.listdir("/dev/shm") if name.startswith("epochwall-first-start")]


run_case(list_violations)
