#!/usr/bin/env python3
"""Upgrades a cluster of release 0.3, and one of 0.4, one node at a time, under changes and traffic. Needs root."""

import argparse
import shutil
import urllib.request
from contextlib import ExitStack
from pathlib import Path

from testbed.cluster import add_binary_option
from testbed.namespaces import JsonValue, check_condition, open_testbed, wait_until
from testbed.probes import FORWARDED, GATE_CLOSED, INGRESS, NO_MATCHING_RULE, ProbeClient
from testbed.traffic import RepeatingTask
from testbed.upgrade import UpgradingCluster, build_released_binary, start_released_cluster
from testbed.upgrade_traffic import (
    HOSTS,
    REVOKED_PORT,
    RULES,
    SERVICE_PORT,
    VM_HOSTS,
    PortTraffic,
    RuleChanges,
    TrackedFlows,
    create_vm,
    read_sessions,
)

# The log is compacted so often that an empty node needs a snapshot.
SNAPSHOT_ARGUMENT = "--store-argument=--snapshot-threshold-bytes=2000"
# Its agent is restarted instead of reloaded, so the new release reads the tables that the old one saved.
RESTARTED_HOST = "host-3"
RELEASE_LEVELS = {"0.3": 3, "0.4": 4}
FEATURE_LEVEL = 5
VM_FIELDS = ("id", "tenant", "policies", "host", "epoch", "latest_epoch", "version")


def read_monitoring(cluster: UpgradingCluster, node: str, path: str) -> str:
    """Returns an empty text unless the response is 200."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{cluster.nodes[node]['metrics_address']}{path}", timeout=5) as response:
            return f"200\n{response.read().decode()}"
    except OSError:
        return ""


def read_metric(cluster: UpgradingCluster, node: str, name: str) -> float:
    lines = read_monitoring(cluster, node, "/metrics").splitlines()
    return next((float(line.split()[1]) for line in lines if line.startswith(f"epochwall_{name} ")), 0)


def restart_node(cluster: UpgradingCluster, node: str, binary: Path, is_emptied: bool = False) -> None:
    cluster.stop_node(node)
    if is_emptied:
        shutil.rmtree(cluster.nodes[node]["data_directory"])
    cluster.nodes[node]["command"][0] = str(binary)
    cluster.start_node(node)
    wait_until(lambda: bool(read_monitoring(cluster, node, "/readyz")), f"{node} is ready", 60)
    cluster.wait_for_witness_sets("store", "dedicated")


def transfer_leadership(cluster: UpgradingCluster, store: str) -> None:
    def is_leading() -> bool:
        cluster.namespace.try_command(
            cluster.binary, "cluster", "transfer-leadership", store, "--dir", cluster.dev.directory
        )
        return read_metric(cluster, store, "raft_is_leader") == 1

    wait_until(is_leading, f"{store} leads", 60)


def read_data(cluster: UpgradingCluster) -> list[JsonValue]:
    """Omits what `RuleChanges` edits."""

    def list_items(collection: str) -> list[JsonValue]:
        return [item for item in cluster.call_api("GET", collection)["items"] if not item["id"].startswith("edited-")]

    vms = [[vm[field] for field in VM_FIELDS] for vm in list_items("vms")]
    policies = [cluster.call_api("GET", f"policies/{item['id']}") for item in list_items("policies")]
    return [vms, [[policy["id"], policy["version"], policy["rules"]] for policy in policies]]


def check_replicas_agree(cluster: UpgradingCluster) -> None:
    """Only the leader answers reads, so each store node leads in turn."""
    expected = read_data(cluster)
    for store in cluster.list_ids("store"):
        transfer_leadership(cluster, store)
        check_condition(read_data(cluster) == expected, f"{store} has {read_data(cluster)}, not {expected}")


def check_main_job(cluster: UpgradingCluster, vm: str) -> None:
    """Migrates a new VM with its flows over every host and back, and revokes one of its rules."""
    client = ProbeClient(cluster.dev.probe_addresses)
    create_vm(cluster, vm, HOSTS[0])
    flows = TrackedFlows(cluster, {vm: HOSTS[0]})
    for index, target in enumerate([*HOSTS[1:], HOSTS[0]]):
        source = flows.vm_hosts[vm]
        epoch = cluster.call_api("POST", f"vms/{vm}/migration", {"target": target})["epoch"]
        if index % 2:
            cluster.run_local_command(source, "local", "release", vm, "--epoch", epoch)
        cluster.call_api("POST", f"vms/{vm}/migration/cutover", {"epoch": epoch})
        flows.vm_hosts[vm] = target
        flows.check_replies()
        reply = client.send_datagram(source, vm, INGRESS, 1024, SERVICE_PORT)
        check_condition(reply.verdict == GATE_CLOSED, f"{source} still answers for {vm}: {reply}")
    reply = client.send_datagram(HOSTS[0], vm, INGRESS, 1024, REVOKED_PORT)
    check_condition(reply.verdict == FORWARDED, f"a permitted datagram of {vm} got {reply}")
    cluster.call_api("PATCH", f"policies/{vm}", {"remove": ["revoked"]})
    reply = client.send_datagram(HOSTS[0], vm, INGRESS, 1025, REVOKED_PORT)
    check_condition(reply.verdict == NO_MATCHING_RULE, f"a revoked rule of {vm} gives {reply}")
    status, _ = cluster.send_request("DELETE", f"policies/{vm}")
    check_condition(status == 409, f"deleting the attached policy {vm} returned {status}")
    create_vm(cluster, f"{vm}-deleted", HOSTS[1])
    cluster.call_api("DELETE", f"vms/{vm}-deleted")
    cluster.call_api("DELETE", f"policies/{vm}-deleted")


def read_feature_level(cluster: UpgradingCluster) -> int:
    return int(cluster.call_api("GET", "cluster")["feature_level"])


def read_host_levels(cluster: UpgradingCluster) -> list[int]:
    return [host["feature_level"] for host in cluster.call_api("GET", "hosts")["items"]]


def send_keyed_write(cluster: UpgradingCluster) -> int:
    """Returns the revision of the first call."""
    status, reply = cluster.send_request("PUT", "policies/keyed", {"rules": RULES}, idempotency_key="policy")
    check_condition(status == 200, f"the keyed write returned {status}: {reply}")
    return int(reply["revision"])


def check_witness_slots(cluster: UpgradingCluster) -> None:
    """The witnesses of release 0.3 get the slots without an operator, and keep them through their own upgrade."""
    wait_until(
        lambda: cluster.call_api("GET", "cluster")["lease"]["witness_slots"]["state"] == "fixed", "the slots are fixed"
    )
    slots = cluster.call_api("GET", "cluster")["lease"]["witness_slots"]
    is_complete = [slot["id"] for slot in slots["slots"]] == cluster.list_ids("witness")
    check_condition(is_complete and not slots["refused_witnesses"], f"the witness slots are {slots}")


def check_long_ids(cluster: UpgradingCluster, expected_statuses: set[int]) -> None:
    """A node of release 0.3 cannot decode an id of over 63 characters, in a path, a body or an upload."""
    long_rules = [{**RULES[0], "id": f"{index:x<64}"} for index in range(2000)]
    for path, rules in (("p" * 64, RULES), ("long-rule", long_rules[:1]), ("long-upload", long_rules)):
        status, reply = cluster.send_request("PUT", f"policies/{path}", {"rules": rules})
        check_condition(status in expected_statuses, f"a write with a long id returned {status}: {reply}")


def check_logged_rules(cluster: UpgradingCluster, expected_statuses: set[int]) -> None:
    """A node of release 0.3 cannot decode a rule with `log`, in a body or an upload."""
    rules = [{**RULES[0], "id": f"{index:x<60}", "log": True} for index in range(2000)]
    for count in (1, len(rules)):
        status, reply = cluster.send_request("PUT", f"policies/logged-{count}", {"rules": rules[:count]})
        check_condition(status in expected_statuses, f"a write of a logged rule returned {status}: {reply}")


def check_live_state_is_unknown(cluster: UpgradingCluster, vm: str) -> None:
    """The agent of `vm` is of release 0.3."""
    traffic = cluster.call_api("GET", f"vms/{vm}/drops")
    check_condition(traffic["is_forwarding"] and traffic["ports"] is None, f"an agent of release 0.3 gave {traffic}")
    for path in ("ports", "connections", "rule-hits"):
        check_condition(cluster.send_request("GET", f"vms/{vm}/{path}")[0] == 502, f"the {path} of {vm} are known")
    preview = cluster.call_api("POST", f"policies/{vm}/preview", {})
    check_condition(not preview["is_complete"], f"an agent of release 0.3 gave {preview}")


def check_new_commands(cluster: UpgradingCluster, binary: Path) -> None:
    """The new commands read a store of either release."""
    vm, host = next(iter(VM_HOSTS.items()))
    reads = ["cluster status", "host list", f"host get {host}", "vm list", "vm list --migrating", f"vm get {vm}"]
    for command in (*reads, "policy list", f"policy get {vm}", "token list", "token whoami"):
        cluster.namespace.run_command(binary, *command.split(), "--dir", cluster.dev.directory)


class OpenMigrations:
    """Two migrations that span the upgrade. The store does not learn that one VM is released."""

    def __init__(self, cluster: UpgradingCluster) -> None:
        self.cluster, self.source_client = cluster, ProbeClient(cluster.dev.probe_addresses)
        vms = ("staged", "released")
        for vm in vms:
            create_vm(cluster, vm, "host-1")
        self.flows = TrackedFlows(cluster, dict.fromkeys(vms, "host-1"))
        self.epochs = {vm: cluster.call_api("POST", f"vms/{vm}/migration", {"target": "host-2"})["epoch"] for vm in vms}
        cluster.run_local_command("host-1", "local", "release", "released", "--epoch", self.epochs["released"])
        cluster.run_local_command("host-2", "local", "wait", "released")
        self.flows.vm_hosts["released"] = "host-2"

    def check_gates(self) -> None:
        self.flows.check_replies()
        reply = self.source_client.send_datagram("host-1", "released", INGRESS, 1024, SERVICE_PORT)
        check_condition(reply.verdict == GATE_CLOSED, f"the source reopened a released epoch: {reply}")

    def cut_over(self) -> None:
        for vm, epoch in self.epochs.items():
            self.cluster.call_api("POST", f"vms/{vm}/migration/cutover", {"epoch": epoch})
            self.flows.vm_hosts[vm] = "host-2"
        self.check_gates()


def check_upgrade(cluster: UpgradingCluster, release: str, binary: Path) -> None:
    released_binary, old_level = build_released_binary(release), RELEASE_LEVELS[release]

    def check_level_4_writes(statuses_beside_release_0_3: set[int]) -> None:
        for check_writes in (check_long_ids, check_logged_rules):
            check_writes(cluster, statuses_beside_release_0_3 if old_level < 4 else {200})

    for vm, host in VM_HOSTS.items():
        create_vm(cluster, vm, host)
    port = PortTraffic(cluster, "host-0")
    flows = TrackedFlows(cluster, {vm: host for vm, host in VM_HOSTS.items() if host != RESTARTED_HOST})
    saved_flows = TrackedFlows(cluster, {vm: host for vm, host in VM_HOSTS.items() if host == RESTARTED_HOST})
    migrations, migration_cleanup = OpenMigrations(cluster), cluster.cleanup.enter_context(ExitStack())
    changes = RuleChanges(cluster, [host for host in HOSTS if host != RESTARTED_HOST])
    tasks = [RepeatingTask(action, 0.002, cluster.cleanup) for action in (flows.check_replies, changes.toggle_rule)]
    tasks += [port.udp_task, RepeatingTask(migrations.check_gates, 0.002, migration_cleanup)]
    sessions, steps = read_sessions(cluster), []

    def check_step(step: str) -> None:
        steps.append(step)
        check_main_job(cluster, f"step-{len(steps)}")
        saved_flows.check_replies()
        for task in tasks:
            task.wait_for_progress(f"no packet or change is lost: {step}")
        print(f"{step}: longest TCP round trip {port.tcp_stream.take_longest_round_trip_ms():.0f} ms", flush=True)

    check_step(f"release {release}")
    check_new_commands(cluster, binary)
    keyed_revision = send_keyed_write(cluster)
    restart_node(cluster, "store-0", binary)
    for leader, follower, follower_binary in (("store-0", "store-1", released_binary), ("store-2", "store-0", binary)):
        transfer_leadership(cluster, leader)
        check_level_4_writes({400, 409})
        check_step(f"{leader} leads a mixed store")
        check_condition(read_feature_level(cluster) == old_level, f"the feature level rose beside release {release}")
        check_new_commands(cluster, binary)
        restart_node(cluster, follower, follower_binary, is_emptied=True)
        check_replicas_agree(cluster)
    restart_node(cluster, "store-1", binary)
    transfer_leadership(cluster, "store-1")
    check_step("one store node is left")
    check_condition(read_feature_level(cluster) == old_level, f"the feature level rose beside one node of {release}")
    restart_node(cluster, "store-2", binary)
    wait_until(lambda: read_feature_level(cluster) == FEATURE_LEVEL, "the feature level has risen")
    check_witness_slots(cluster)
    check_step("store nodes upgraded")
    check_condition(send_keyed_write(cluster) == keyed_revision, "a repeat from before the upgrade was applied again")
    check_replicas_agree(cluster)

    for node in (*cluster.list_ids("witness"), *cluster.list_ids("relay")):
        restart_node(cluster, node, binary)
        check_step(f"{node} upgraded")
    check_witness_slots(cluster)
    check_condition(set(read_host_levels(cluster)) == {old_level}, f"an agent of release {release} has a later level")
    check_level_4_writes({409})
    if old_level < 4:
        check_live_state_is_unknown(cluster, "vm-3")
    cluster.install_binary(binary)
    for host in HOSTS:
        if host != RESTARTED_HOST:
            cluster.run_local_command(host, "local", "restart")
            check_step(f"{host} upgraded")
    check_condition(read_sessions(cluster) == sessions, f"the sessions changed from {sessions}")
    cluster.stop_node(RESTARTED_HOST)
    cluster.start_node(RESTARTED_HOST)
    wait_until(
        lambda: cluster.try_local_command(RESTARTED_HOST, "local", "wait", "vm-3").returncode == 0, "vm-3 is open"
    )
    check_step(f"{RESTARTED_HOST} restarted")
    wait_until(lambda: set(read_host_levels(cluster)) == {FEATURE_LEVEL}, "every host has the new feature level")

    cluster.install_binary(released_binary)
    result = cluster.try_local_command(HOSTS[0], "local", "restart")
    check_condition(result.returncode != 0, f"an agent of release {release} took over a session of a later level")
    check_level_4_writes({200})
    check_step("downgrade refused")
    # A cutover has a gap, so these flows pause for it.
    migration_cleanup.close()
    tasks.pop().thread.join()
    migrations.cut_over()
    print(
        f"none lost of {changes.change_count} changes, {flows.client.sent_count} probes, "
        f"and {port.udp_task.call_count} UDP echoes through a real port"
    )


def check_restore(cluster: UpgradingCluster, release: str, binary: Path) -> None:
    """The new release restores a backup of the old one, whose relays and agents keep running."""
    for vm, host in VM_HOSTS.items():
        create_vm(cluster, vm, host)
    backup, released_binary = cluster.testbed.directory / "backup", build_released_binary(release)
    cluster.namespace.run_command(released_binary, "cluster", "backup", backup, "--dir", cluster.dev.directory)
    policies, stores = read_data(cluster)[1], cluster.list_ids("store")
    stopped_nodes = [*stores, *cluster.list_ids("witness")]
    for node in stopped_nodes:
        cluster.stop_node(node)
    for store in stores:
        shutil.rmtree(cluster.nodes[store]["data_directory"])
    cluster.install_binary(binary)
    cluster.namespace.run_command(
        *(binary, "store", "init", "--data-directory", cluster.nodes[stores[0]]["data_directory"], "--id", stores[0]),
        *(f"--voter={store}={cluster.nodes[store]['machine']}:{cluster.nodes[store]['port']}" for store in stores),
        *("--from-backup", backup, "--confirm-stopped", "--resume-with-old-rules"),
    )
    for node in stopped_nodes:
        cluster.start_node(node)
    token_file = Path(cluster.nodes[stores[0]]["data_directory"]) / "operator.token"
    cluster.namespace.run_command(
        *(binary, "token", "approve", "--all-suspended", "--dir", cluster.dev.directory, "--token-file", token_file)
    )
    client = ProbeClient(cluster.dev.probe_addresses)

    def is_forwarding() -> bool:
        replies = [client.send_datagram(host, vm, INGRESS, 1024, SERVICE_PORT) for vm, host in VM_HOSTS.items()]
        return all(reply.verdict == FORWARDED for reply in replies)

    wait_until(lambda: not is_forwarding(), "the old leases have ended")
    wait_until(is_forwarding, "every host forwards again", 90)
    check_condition(read_data(cluster)[1] == policies, f"the restored policies differ from {policies}")
    check_condition(read_feature_level(cluster) == FEATURE_LEVEL, "the restored store has an earlier feature level")
    check_main_job(cluster, "restored")
    print(f"a backup of release {release} was restored")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--release", choices=RELEASE_LEVELS, help="check only this one")
    arguments = parser.parse_args()
    for release in [arguments.release] if arguments.release else RELEASE_LEVELS:
        for check in (check_upgrade, check_restore):
            with (
                open_testbed() as testbed,
                start_released_cluster(testbed, build_released_binary(release), 2, SNAPSHOT_ARGUMENT) as cluster,
            ):
                check(cluster, release, arguments.binary)


if __name__ == "__main__":
    main()
