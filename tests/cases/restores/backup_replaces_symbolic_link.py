#!/usr/bin/env python3
"""Trigger: the path of `cluster backup` is a symbolic link to a file on the backup volume.
Expected: that file gets the backup, or the command fails (J9).
Got: exit code 0. The link is replaced by a local file, and the volume keeps its old backup.
Control: the file's own path.
"""

from operator_driver import OperatorCluster, run_script


def check_backup(is_control):
    with OperatorCluster(witness_count=0, relay_count=0, host_count=0) as cluster:
        (cluster.directory / "volume").mkdir()
        volume_file, link = cluster.take_backup("volume/epochwall.backup"), cluster.directory / "epochwall.backup"
        link.symlink_to(volume_file)
        cluster.call_api("PUT", "/v1/policies/later-policy", {"rules": []})
        result = cluster.run_cli("cluster", "backup", volume_file if is_control else link)
        print(f"exit code {result.returncode}; the link exists: {link.is_symlink()}")
        is_stale = b"later-policy" not in volume_file.read_bytes()
        return ["the command succeeded, and the volume's backup lacks a committed policy"] * (
            result.returncode == 0 and is_stale
        )


run_script(check_backup)
