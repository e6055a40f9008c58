#!/usr/bin/env python3
"""Trigger: the path of `cluster backup` is a symbolic link to a file on the backup volume.
Expected: that file gets the backup, or the command fails (docs/cli.md).
Got: exit code 0. The link is replaced by a local file, and the volume keeps its old backup.
Control: the file's own path.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster


def check_backup():
    with Cluster(
        relay_count=0, host_count=0, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    ) as cluster:
        (cluster.directory / "volume").mkdir()
        volume_file, link = cluster.take_backup("volume/epochwall.backup"), cluster.directory / "epochwall.backup"
        link.symlink_to(volume_file)
        cluster.call_api("PUT", "/v1/policies/later-policy", {"rules": []})
        result = cluster.run_cli("cluster", "backup", volume_file if IS_CONTROL else link)
        print(f"exit code {result.returncode}; the link exists: {link.is_symlink()}")
        is_stale = b"later-policy" not in volume_file.read_bytes()
        return ["the command succeeded, and the volume's backup lacks a committed policy"] * (
            result.returncode == 0 and is_stale
        )


run_case(check_backup)
