#!/usr/bin/env python3
"""`local restart` succeeds, but runs the old binary again, if the installed binary is a symbolic link.

Trigger: the agent starts from a link to a versioned file, and the link is then replaced by one to another file.
Expected (docs/hypervisor.md, Restarts): "a new process of the installed binary".
Got: exit code 0, and a new process of the link's former target.
--control: the installed binary is a regular file that is replaced, as dpkg does.
"""

import os
import shutil

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.waiting import wait_until


def install_version(cluster, name):
    """Returns the inode of the new executable."""
    version_file = shutil.copy(os.environ["EPOCHWALL_BINARY"], cluster.directory / name)
    (os.link if IS_CONTROL else os.symlink)(version_file, cluster.directory / "epochwall.new")
    cluster.binary = str((cluster.directory / "epochwall.new").rename(cluster.directory / "epochwall"))
    return os.stat(version_file).st_ino


def list_agent_inodes(cluster):
    inodes = []
    for name in filter(str.isdigit, os.listdir("/proc")):
        try:
            with open(f"/proc/{name}/cmdline") as command_file:
                if str(cluster.get_data_directory("host-0")) in command_file.read().split("\0"):
                    inodes.append(os.stat(f"/proc/{name}/exe").st_ino)
        except OSError:
            continue
    return inodes


def list_violations():
    cluster = Cluster(
        store_count=1, relay_count=0, host_count=1, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    )
    install_version(cluster, "version-1")
    with cluster:
        expected_inode = install_version(cluster, "version-2")
        cluster.run_command("local", "restart", "--data-directory", cluster.get_data_directory("host-0"))
        if wait_until(lambda: len(list_agent_inodes(cluster)) == 1, 10) is None:
            raise RuntimeError("host-0 does not have exactly one agent")
        return ["`local restart` exited with 0, and the agent runs version-1"] * (
            list_agent_inodes(cluster) != [expected_inode]
        )


run_case(list_violations)
