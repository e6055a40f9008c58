#!/usr/bin/env python3
"""Upgrades a cluster of release 0.1 under traffic by the steps in docs/operations.md. Needs root."""

import argparse
import shutil
import signal
import socket
import time
from contextlib import ExitStack
from pathlib import Path

from testbed.cluster import add_binary_option, create_rule
from testbed.filters import VM_ADDRESSES, VM_ID, VM_MAC, create_link
from testbed.namespaces import JsonValue, check_condition, open_testbed, wait_until
from testbed.probes import (
    CONNECTION_REVOKED,
    EGRESS,
    FORWARDED,
    GATE_CLOSED,
    INGRESS,
    LEASE_EXPIRED,
    NO_MATCHING_RULE,
    ProbeClient,
)
from testbed.traffic import EchoStream, RepeatingTask
from testbed.upgrade import RELEASED_COMMIT, UpgradingCluster, build_released_binary, start_released_cluster

LEASE_S = 5
SERVICE_PORT, REVOKED_PORT = 7, 8
TRACKED_PORTS = range(20_000, 20_020)
# There is no egress rule, so a reply passes only while its connection is tracked.
RULES = [
    create_rule("udp", "ingress", "udp", destination_ports=str(SERVICE_PORT)),
    create_rule("tcp", "ingress", "tcp", destination_ports=str(SERVICE_PORT)),
    create_rule("revoked", "ingress", "udp", destination_ports=str(REVOKED_PORT)),
]
HOSTS = [f"host-{index}" for index in range(4)]
VM_HOSTS = {f"vm-{index}": host for index, host in enumerate(HOSTS)}


class TrackedFlows:
    """Opens flows to each VM once, and from then on sends only their replies."""

    def __init__(self, cluster: UpgradingCluster, vm_hosts: dict[str, str]) -> None:
        self.client, self.vm_hosts = ProbeClient(cluster.dev.probe_addresses), dict(vm_hosts)
        self.versions = dict.fromkeys(vm_hosts, 0)
        for vm, host in vm_hosts.items():
            for port in TRACKED_PORTS:
                self.client.send_datagram(host, vm, INGRESS, port, SERVICE_PORT)

    def check_replies(self) -> None:
        for vm, host in self.vm_hosts.items():
            for port in TRACKED_PORTS:
                reply = self.client.send_datagram(host, vm, EGRESS, port, SERVICE_PORT)
                check_condition(reply.verdict == FORWARDED, f"{host} dropped a reply of {vm}: {reply}")
                check_condition(reply.version >= self.versions[vm], f"the version of {vm} fell: {reply}")
                self.versions[vm] = reply.version
            reply = self.client.send_datagram(host, vm, EGRESS, TRACKED_PORTS.stop, SERVICE_PORT)
            check_condition(reply.verdict == NO_MATCHING_RULE, f"an untracked reply of {vm} got {reply}")


class PortTraffic:
    """A TCP connection, and UDP echoes that are never repeated, through a real port on `host`."""

    def __init__(self, cluster: UpgradingCluster, host: str) -> None:
        cleanup = cluster.cleanup
        link = create_link(cluster.testbed, "port", cluster.namespace)
        create_vm(cluster, VM_ID, host, mac=VM_MAC, addresses=list(VM_ADDRESSES.values()))
        cluster.run_local_command(host, "port", "attach", VM_ID, "--tap", "tap0", "--uplink", "uplink")
        listener, self.udp_server, tcp_client, self.udp_client = (
            cleanup.enter_context(namespace.create_socket(socket.AF_INET, kind))
            for namespace in (link.vm, link.client)
            for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM)
        )
        address = (VM_ADDRESSES[4], SERVICE_PORT)
        for endpoint in (listener, self.udp_server, tcp_client, self.udp_client):
            endpoint.settimeout(10)
        listener.bind(address)
        listener.listen()
        self.udp_server.bind(address)
        tcp_client.connect(address)
        self.udp_client.connect(address)
        tcp_server = cleanup.enter_context(listener.accept()[0])
        RepeatingTask(lambda: tcp_server.sendall(tcp_server.recv(64)), 0.001, cleanup)
        self.tcp_stream = EchoStream("TCP", tcp_client, cleanup)
        self.udp_task = RepeatingTask(self.exchange_datagram, 0.001, cleanup)

    def exchange_datagram(self) -> None:
        self.udp_client.send(b"echo")
        self.udp_server.sendto(*self.udp_server.recvfrom(64))
        self.udp_client.recv(64)


def create_vm(cluster: UpgradingCluster, vm: str, host: str, **identity: object) -> None:
    """The VM's one policy has the VM's id."""
    cluster.call_api("PUT", f"policies/{vm}", {"rules": RULES})
    cluster.call_api("PUT", f"vms/{vm}", {"tenant": "t", "policies": [vm], **identity})
    cluster.call_api("POST", f"vms/{vm}/place", {"host": host})


def read_data(cluster: UpgradingCluster) -> dict[str, JsonValue]:
    data = {}
    for vm in (*VM_HOSTS, "staged", "released", VM_ID):
        policy, state = cluster.call_api("GET", f"policies/{vm}"), cluster.call_api("GET", f"vms/{vm}")
        vm_fields = [state[key] for key in ("host", "epoch", "latest_epoch", "version", "policies")]
        data[vm] = [policy["version"], policy["rules"], *vm_fields]
    return data


def read_sessions(cluster: UpgradingCluster) -> dict[str, JsonValue]:
    return {host: cluster.run_local_command(host, "local", "status")["session"] for host in HOSTS}


def restart_stores(cluster: UpgradingCluster, is_rebooted: bool = False) -> None:
    for store in cluster.list_ids("store"):
        cluster.stop_node(store)
        if is_rebooted:
            command = cluster.nodes[store]["command"]
            shutil.rmtree(command[command.index("--runtime-directory") + 1])
    # Longer than a lease, so the traffic depends on the old relays.
    time.sleep(LEASE_S + 1)
    for store in cluster.list_ids("store"):
        cluster.start_node(store)


def check_takeover_is_refused(cluster: UpgradingCluster, host: str, message: str) -> None:
    result = cluster.try_local_command(host, "local", "restart")
    check_condition(result.returncode != 0, f"{host} was upgraded, though its log should say {message!r}")
    log = Path(cluster.nodes[host]["log_file"]).read_text()
    check_condition(message in log, f"the log of {host} lacks {message!r}")


def check_renewal(cluster: UpgradingCluster) -> None:
    """The last call has OpenSSL verify a renewal under the old authority, which permits no intermediate."""
    cluster.rotate_certificates("--validity=15s", "store-0", "host-0")
    directories = {"store-0": Path(cluster.dev.ca_file).parent, "host-0": cluster.nodes["host-0"]["data_directory"]}
    files = [Path(directory, f"{node_id}.pem.renewed") for node_id, directory in directories.items()]
    wait_until(lambda: all(file.exists() for file in files), "the certificates are renewed")
    check_condition(cluster.call_api("GET", "cluster")["certificates"]["can_renew"], "the leader has no issuer")


def check_upgrade(cluster: UpgradingCluster, binary: Path) -> None:
    cleanup = cluster.cleanup
    client = ProbeClient(cluster.dev.probe_addresses)
    cluster.wait_for_released_witnesses()
    for vm, host in {**VM_HOSTS, "staged": "host-1", "released": "host-1"}.items():
        create_vm(cluster, vm, host)
    port = PortTraffic(cluster, "host-0")
    migrating_flows = TrackedFlows(cluster, {"staged": "host-1", "released": "host-1"})
    epochs = {
        vm: cluster.call_api("POST", f"vms/{vm}/migration", {"target": "host-2"})["epoch"]
        for vm in migrating_flows.vm_hosts
    }
    # The store never learns of this handoff before the upgrade. Only the source's memory keeps its gate closed.
    cluster.run_local_command("host-1", "local", "release", "released", "--epoch", epochs["released"])
    cluster.run_local_command("host-2", "local", "wait", "released")
    migrating_flows.vm_hosts["released"] = "host-2"
    flows = TrackedFlows(cluster, VM_HOSTS)
    source_client = ProbeClient(cluster.dev.probe_addresses)

    def check_released_source() -> None:
        reply = source_client.send_datagram("host-1", "released", INGRESS, 1024, SERVICE_PORT)
        check_condition(reply.verdict == GATE_CLOSED, f"the source reopened a released epoch: {reply}")

    tasks = [RepeatingTask(action, 0.002, cleanup) for action in (flows.check_replies, check_released_source)]
    migration_cleanup = cleanup.enter_context(ExitStack())
    migration_task = RepeatingTask(migrating_flows.check_replies, 0.002, migration_cleanup)
    tasks += [port.udp_task, migration_task]
    data, sessions = read_data(cluster), read_sessions(cluster)

    def check_traffic(step: str) -> None:
        for task in tasks:
            task.wait_for_progress(f"no packet is lost: {step}")
        print(f"{step}: longest TCP round trip {port.tcp_stream.take_longest_round_trip_ms():.0f} ms", flush=True)

    def probe_revoked_port(vm: str) -> int:
        return client.send_datagram(VM_HOSTS[vm], vm, INGRESS, 1024, REVOKED_PORT).verdict

    def check_revocation(vm: str, revision: int) -> None:
        cluster.call_api("GET", f"changes/{revision}")
        verdict = probe_revoked_port(vm)
        check_condition(verdict in (NO_MATCHING_RULE, CONNECTION_REVOKED), f"a revoked rule of {vm} gives {verdict}")

    def revoke_rule(vm: str) -> int:
        status, reply = cluster.send_request("PATCH", f"policies/{vm}?wait=false", {"remove": ["revoked"]})
        check_condition(status in (200, 202), f"the revocation for {vm} returned {status}: {reply}")
        return int(reply["revision"])

    def check_revocation_waits(vm: str, revision: int, duration_s: int) -> None:
        status, reply = cluster.send_request("GET", f"changes/{revision}?timeout_ms={duration_s * 1000}")
        check_condition(probe_revoked_port(vm) == FORWARDED, f"the old agent of {vm} stopped forwarding")
        check_condition(status == 504 and VM_HOSTS[vm] in str(reply), f"the change returned {status}: {reply}")

    cluster.install_binary(binary)
    cluster.rotate_certificates(*cluster.list_ids("store"))
    check_takeover_is_refused(cluster, "host-0", "upgrade the store nodes first")
    check_traffic("package installed, early reload refused")

    restart_stores(cluster)
    cluster.start_relays_and_witnesses(has_new_relays=True)
    cluster.wait_for_witness_sets("relay", "store", "dedicated")
    check_condition(read_data(cluster) == data, f"the data changed from {data} to {read_data(cluster)}")
    check_traffic("store nodes upgraded")

    cluster.namespace.run_command(
        "nft", "add table inet closed; add chain inet closed input { type filter hook input priority 0; }"
    )
    # Probe replies go to 127.0.0.1.
    host_datagrams = f"ip saddr {cluster.nodes['host-0']['machine']} ip daddr != 127.0.0.1 ip protocol udp"
    cluster.namespace.run_command("nft", f"add rule inet closed input {host_datagrams} drop")
    check_takeover_is_refused(cluster, "host-0", "reach them by UDP")
    cluster.namespace.run_command("nft", "delete table inet closed")
    check_traffic("reload refused while the witnesses are unreachable")

    waiting_revision = revoke_rule("vm-3")
    for host in HOSTS[:2]:
        cluster.run_local_command(host, "local", "restart")
    check_revocation("vm-0", revoke_rule("vm-0"))
    check_revocation_waits("vm-3", waiting_revision, 3 * LEASE_S)
    check_traffic("half of the hosts upgraded")

    leader = cluster.call_api("GET", "cluster")["leader"]
    cluster.stop_node(leader, signal.SIGKILL)
    cluster.start_node(leader)
    cluster.wait_for_witness_sets("relay", "store", "dedicated")
    cluster.run_local_command("host-2", "local", "restart")
    check_revocation_waits("vm-3", waiting_revision, 2 * LEASE_S)
    check_traffic("leader killed, third host upgraded")

    cluster.run_local_command("host-3", "local", "restart")
    check_revocation("vm-3", waiting_revision)
    cluster.wait_for_witness_sets("store", "dedicated")
    for relay in cluster.list_ids("relay"):
        cluster.stop_node(relay)
    for host in HOSTS:
        cluster.run_local_command(host, "local", "restart")
    time.sleep(LEASE_S + 1)
    check_traffic("old relays stopped, every agent reloaded again")
    check_condition(read_sessions(cluster) == sessions, f"the sessions changed from {sessions}")

    # A cutover has a gap, so these flows pause for it.
    tasks.remove(migration_task)
    migration_cleanup.close()
    migration_task.thread.join()
    for vm, epoch in epochs.items():
        cluster.call_api("POST", f"vms/{vm}/migration/cutover", {"epoch": epoch})
        migrating_flows.vm_hosts[vm] = "host-2"
    migrating_flows.check_replies()
    check_traffic("migrations of the old release cut over")
    check_renewal(cluster)
    check_traffic("certificates of the old authority renewed")
    probe_count = sum(each.sent_count for each in (flows.client, migrating_flows.client, source_client))
    print(f"none lost of {probe_count} probes and {port.udp_task.call_count} UDP echoes through a real port")


def create_flows(cluster: UpgradingCluster, vm_hosts: dict[str, str]) -> TrackedFlows:
    for vm, host in VM_HOSTS.items():
        create_vm(cluster, vm, host)
    return TrackedFlows(cluster, vm_hosts)


def fence_old_relays(cluster: UpgradingCluster, are_hosts_absent: bool) -> None:
    """Restarts the relays in place with the new binary, and waits until the store serves requests.

    The store must ask for an attestation if `are_hosts_absent`, and must serve without one otherwise.
    """
    for relay in cluster.list_ids("relay"):
        cluster.stop_node(relay)
        cluster.start_node(relay)
    old_set = next(item["id"] for item in cluster.list_witness_sets() if item["kind"] == "relay")

    def fence_set(set_id: int) -> None:
        command = ("cluster", "fence-witnesses", set_id, "--confirm-stopped", "--dir", cluster.dev.directory)
        cluster.namespace.run_command(cluster.binary, *command)

    def read_suspension() -> str:
        return cluster.call_api("GET", "cluster")["suspension"] or ""

    fence_set(old_set)
    if are_hosts_absent:
        # The old agents cannot report to the new store, so they count as absent. The history's id stands for them.
        history_id = cluster.call_api("GET", "cluster")["history_id"]
        command = f"fence-witnesses {history_id}"
        wait_until(lambda: command in read_suspension(), "the store asks for an attestation", 60)
        time.sleep(2 * LEASE_S)
        check_condition(command in read_suspension(), f"the suspension became {read_suspension()!r} without it")
        fence_set(history_id)
    wait_until(lambda: not read_suspension(), "the store serves requests", 60)


def upgrade_hosts_without_leases(cluster: UpgradingCluster, flows: TrackedFlows) -> None:
    """Each host drops its traffic until its reload, but keeps its flows."""
    cluster.call_api("PATCH", "policies/vm-3", {"remove": ["revoked"]})

    def probe_port(vm: str, port: int) -> int:
        return flows.client.send_datagram(VM_HOSTS[vm], vm, INGRESS, 1024, port).verdict

    def upgrade_host(vm: str) -> None:
        check_condition(probe_port(vm, REVOKED_PORT) == LEASE_EXPIRED, f"the old agent of {vm} still has a lease")
        cluster.run_local_command(VM_HOSTS[vm], "local", "restart")
        wait_until(lambda: probe_port(vm, SERVICE_PORT) == FORWARDED, f"{vm} forwards")

    for vm in VM_HOSTS:
        upgrade_host(vm)
    flows.check_replies()
    check_condition(probe_port("vm-3", REVOKED_PORT) == NO_MATCHING_RULE, "a revoked rule is in force")


def check_upgrade_with_faults(cluster: UpgradingCluster, binary: Path) -> None:
    """One host is dead, and the store nodes' machines reboot before any other host is upgraded."""
    cluster.wait_for_released_witnesses()
    flows = create_flows(cluster, {vm: host for vm, host in VM_HOSTS.items() if host != "host-3"})
    task = RepeatingTask(flows.check_replies, 0.002, cluster.cleanup)
    cluster.stop_node("host-3", signal.SIGKILL)
    cluster.install_binary(binary)
    restart_stores(cluster)
    cluster.start_relays_and_witnesses(has_new_relays=False)
    cluster.wait_for_witness_sets("relay", "store", "dedicated")
    restart_stores(cluster, is_rebooted=True)
    cluster.wait_for_witness_sets("relay", "store", "dedicated")
    for host in flows.vm_hosts.values():
        cluster.run_local_command(host, "local", "restart")
    fence_old_relays(cluster, are_hosts_absent=False)
    for vm in VM_HOSTS:
        cluster.call_api("PATCH", f"policies/{vm}", {"remove": ["revoked"]})
    task.wait_for_progress("no packet is lost")
    print(f"with a dead host and rebooted store nodes: none lost of {flows.client.sent_count} probes")


def check_upgrade_with_early_reboot(cluster: UpgradingCluster, binary: Path) -> None:
    """The new store starts with a recovery, so no new witness renews before the old leases have ended."""
    cluster.wait_for_released_witnesses()
    flows = create_flows(cluster, VM_HOSTS)
    cluster.install_binary(binary)
    restart_stores(cluster, is_rebooted=True)
    cluster.wait_for_witness_sets("relay", "store")
    check_takeover_is_refused(cluster, "host-0", "the store is recovering")
    flows.check_replies()
    fence_old_relays(cluster, are_hosts_absent=True)
    upgrade_hosts_without_leases(cluster, flows)
    print("with a reboot between the releases: traffic paused until each reload, and every flow survived")


def check_upgrade_without_relays(cluster: UpgradingCluster, binary: Path) -> None:
    flows = create_flows(cluster, VM_HOSTS)
    flows.check_replies()
    cluster.install_binary(binary)
    restart_stores(cluster)
    cluster.wait_for_witness_sets("store")
    upgrade_hosts_without_leases(cluster, flows)
    print("without dedicated relays: traffic paused until each reload, and every flow survived")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--released-binary", type=Path, help=f"(default: built from commit {RELEASED_COMMIT})")
    arguments = parser.parse_args()
    released_binary = arguments.released_binary or build_released_binary(RELEASED_COMMIT)
    if released_binary is None:
        print(f"Skipped: this repository lacks commit {RELEASED_COMMIT}. Fetch it, or pass --released-binary.")
        return
    for check, relay_count in (
        (check_upgrade, 3),
        (check_upgrade_with_faults, 3),
        (check_upgrade_with_early_reboot, 3),
        (check_upgrade_without_relays, 0),
    ):
        with open_testbed() as testbed, start_released_cluster(testbed, released_binary, relay_count) as cluster:
            check(cluster, arguments.binary)


if __name__ == "__main__":
    main()
