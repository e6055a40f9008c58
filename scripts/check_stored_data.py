#!/usr/bin/env python3
"""Stops a cluster of each earlier release, and starts this release on its data directories. Needs root."""

import argparse
import itertools
import shutil
from pathlib import Path

from testbed.cluster import add_binary_option
from testbed.namespaces import JsonValue, check_condition, open_testbed, wait_until
from testbed.probes import FORWARDED, INGRESS, NO_MATCHING_RULE
from testbed.upgrade import RELEASE_COMMITS, UpgradingCluster, build_released_binary, start_released_cluster
from testbed.upgrade_traffic import REVOKED_PORT, RULES, SERVICE_PORT, VM_HOSTS, TrackedFlows, create_vm

# The stored state is then a snapshot and the entries after it.
SNAPSHOT_ARGUMENT = "--store-argument=--snapshot-threshold-bytes=2000"
# Release 0.2 counts no VM for a fleet policy.
DERIVED_FIELDS = {"vm_count"}


def write_data(cluster: UpgradingCluster, release: str) -> list[str]:
    """Returns the paths that read the data back."""
    for vm, host in VM_HOSTS.items():
        create_vm(cluster, vm, host)
    create_vm(cluster, "migrated", "host-0", mac="52:54:00:00:00:01", addresses=["10.0.0.5", "fd00::5"])
    epoch = cluster.call_api("POST", "vms/migrated/migration", {"target": "host-1"})["epoch"]
    cluster.call_api("POST", "vms/migrated/migration/cutover", {"epoch": epoch})
    cluster.call_api("PATCH", "policies/vm-0", {"remove": ["revoked"]})
    cluster.call_api("POST", "tokens", {"id": "reader", "role": "tenant", "tenant": "t"})
    paths = ["vms", "policies", "tokens", "policies/vm-0/history", *(f"policies/{vm}" for vm in VM_HOSTS)]
    if release != "0.1":
        cluster.call_api("PUT", "address-sets/blocked", {"addresses": ["192.0.2.0/24", "2001:db8::/32"]})
        denial = {**RULES[0], "action": "deny", "source_set": "blocked"}
        cluster.call_api("PUT", "policies/fleet", {"rules": [denial]})
        cluster.call_api("PUT", "fleet-policies", {"policies": ["fleet"]})
        paths += ["address-sets/blocked", "policies/fleet", "fleet-policies"]
    return paths


def find_difference(actual: JsonValue, expected: JsonValue, path: str) -> str | None:
    """`actual` may have further fields."""
    if isinstance(expected, dict) and isinstance(actual, dict):
        names = sorted(expected.keys() - DERIVED_FIELDS)
        differences = (find_difference(actual.get(name), expected[name], f"{path}.{name}") for name in names)
    elif isinstance(expected, list) and isinstance(actual, list) and len(actual) == len(expected):
        differences = (find_difference(*items, path) for items in zip(actual, expected, strict=True))
    else:
        return None if actual == expected else f"{path} is {actual}, not {expected}"
    return next(filter(None, differences), None)


def clear_runtime_directories(cluster: UpgradingCluster) -> None:
    """Deletes the high-water marks, as a reboot of the store nodes does, so that the next start is a recovery."""
    for node_id in cluster.list_ids("store"):
        command = cluster.nodes[node_id]["command"]
        shutil.rmtree(command[command.index("--runtime-directory") + 1])


def check_release(cluster: UpgradingCluster, release: str, binary: Path, is_rebooted: bool) -> None:
    if release != "0.1":
        check_condition(len(cluster.list_ids("witness")) == 3, "the cluster lacks its three dedicated witnesses")
        cluster.wait_for_witness_sets("store", "dedicated")
    expected = {path: cluster.call_api("GET", path) for path in write_data(cluster, release)}
    flows = TrackedFlows(cluster, VM_HOSTS)
    flows.check_replies()
    for node in reversed(cluster.nodes):
        cluster.stop_node(node)
    if is_rebooted:
        clear_runtime_directories(cluster)
    cluster.install_binary(binary)
    for node in cluster.nodes:
        cluster.start_node(node)
    for vm, host in VM_HOSTS.items():
        wait_until(lambda: cluster.try_local_command(host, "local", "wait", vm).returncode == 0, f"{vm} is open", 60)  # noqa: B023
    flows.check_replies()
    for path, content in expected.items():
        difference = find_difference(cluster.call_api("GET", path), content, path)
        check_condition(difference is None, f"after the upgrade from release {release}, {difference}")
    cluster.call_api("PATCH", "policies/vm-1", {"remove": ["revoked"]})
    for vm in ("vm-0", "vm-1"):
        ports = (SERVICE_PORT, REVOKED_PORT)
        verdicts = [flows.client.send_datagram(VM_HOSTS[vm], vm, INGRESS, 1024, port).verdict for port in ports]
        check_condition(verdicts == [FORWARDED, NO_MATCHING_RULE], f"{vm} gives the verdicts {verdicts}")
    print(
        f"release {release}, {is_rebooted=}: {len(expected)} resources are unchanged, and every saved flow has survived"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--build-only", action="store_true", help="only build the earlier releases")
    arguments = parser.parse_args()
    for release, is_rebooted in itertools.product(RELEASE_COMMITS, (False, True)):
        released_binary = build_released_binary(release)
        if not arguments.build_only:
            with (
                open_testbed() as testbed,
                start_released_cluster(testbed, released_binary, 0, SNAPSHOT_ARGUMENT) as cluster,
            ):
                check_release(cluster, release, arguments.binary, is_rebooted)


if __name__ == "__main__":
    main()
