"""The VMs and the traffic that must survive an upgrade."""

import http.client
import itertools
import socket

from .cluster import create_rule
from .filters import VM_ADDRESSES, VM_ID, VM_MAC, create_link
from .namespaces import JsonValue, check_condition, wait_until
from .probes import EGRESS, FORWARDED, INGRESS, NO_MATCHING_RULE, ProbeClient
from .traffic import EchoStream, RepeatingTask
from .upgrade import UpgradingCluster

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


class RuleChanges:
    """Adds and removes a rule of a VM on each host in turn, and probes the host right after each confirmation."""

    def __init__(self, cluster: UpgradingCluster, hosts: list[str]) -> None:
        self.cluster, self.hosts, self.client = cluster, hosts, ProbeClient(cluster.dev.probe_addresses)
        self.change_count = 0
        self.store_indexes = itertools.cycle(range(len(cluster.dev.urls)))
        for host in hosts:
            create_vm(cluster, f"edited-{host}", host)

    def toggle_rule(self) -> None:
        round_index, host_index = divmod(self.change_count, len(self.hosts))
        host, is_added = self.hosts[host_index], round_index % 2 == 1
        patch = {"add": RULES[-1:]} if is_added else {"remove": ["revoked"]}
        wait_until(lambda: self.try_patch(f"edited-{host}", patch), f"a change on {host} is confirmed", 60)
        self.change_count += 1
        reply = self.client.send_datagram(host, f"edited-{host}", INGRESS, 1024 + round_index, REVOKED_PORT)
        expected = FORWARDED if is_added else NO_MATCHING_RULE
        check_condition(reply.verdict == expected, f"{host} gave {reply} after {patch} was confirmed")

    def try_patch(self, policy: str, patch: object) -> bool:
        """Returns False if the store node is restarting, or has no leader."""
        try:
            status, reply = self.cluster.send_request(
                "PATCH", f"policies/{policy}", patch, f"change-{self.change_count}", next(self.store_indexes)
            )
        except (OSError, http.client.HTTPException):
            return False
        check_condition(status in (200, 502, 503, 504), f"{patch} of {policy} returned {status}: {reply}")
        return status == 200


def create_vm(cluster: UpgradingCluster, vm: str, host: str, **identity: object) -> None:
    """The VM's one policy has the VM's id."""
    cluster.call_api("PUT", f"policies/{vm}", {"rules": RULES})
    cluster.call_api("PUT", f"vms/{vm}", {"tenant": "t", "policies": [vm], **identity})
    cluster.call_api("POST", f"vms/{vm}/place", {"host": host})


def read_sessions(cluster: UpgradingCluster) -> dict[str, JsonValue]:
    return {host: cluster.run_local_command(host, "local", "status")["session"] for host in HOSTS}
