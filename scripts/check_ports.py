#!/usr/bin/env python3
"""Checks that ports are the only path to a VM, carry tunnels, count losses, survive restarts and refuse misuse.

Needs root.
"""

import argparse
import ipaddress
import os
import shutil
import signal
import socket
import struct

from testbed.cluster import Cluster, Host, add_binary_option, create_rule
from testbed.filters import CLIENT_ADDRESSES, VM_ADDRESSES, VM_ID, VM_MAC, FilteredLink, create_agent_link
from testbed.namespaces import Namespace, check_condition, open_testbed, wait_until
from testbed.traffic import transfer_stream

UDP_PORT = 6000
HOST_ADDRESS, HOST_MAC = "10.0.0.254", "02:00:00:00:00:fe"
VIRTUAL_ADDRESS, VIRTUAL_MAC = "10.0.0.200", "00:00:5e:00:01:33"
ADVERTISED_PREFIX = ipaddress.IPv6Network("2001:db8::/64")
ROUTER_SOLICITATION, ROUTER_ADVERTISEMENT = 133, 134
RULES = [create_rule(direction, direction, "udp") for direction in ("ingress", "egress")]


def is_delivered(sender: Namespace, receiver: Namespace, address: str) -> bool:
    with (
        sender.create_socket(socket.AF_INET, socket.SOCK_DGRAM) as client,
        receiver.create_socket(socket.AF_INET, socket.SOCK_DGRAM) as server,
    ):
        server.bind((address, UDP_PORT))
        server.settimeout(0.3)
        # A datagram of an earlier call can still arrive, if it waited for address resolution while the agent was down.
        payload = os.urandom(16)
        client.sendto(payload, (address, UDP_PORT))
        try:
            return payload in iter(lambda: server.recv(100), None)
        except TimeoutError:
            return False


def is_forwarding(link: FilteredLink) -> bool:
    return is_delivered(link.client, link.vm, VM_ADDRESSES[4]) and is_delivered(
        link.vm, link.client, CLIENT_ADDRESSES[4]
    )


def list_host_paths(link: FilteredLink) -> list[bool]:
    """Returns whether the VM reaches the host's own stack, and whether that reaches the VM."""
    return [is_delivered(link.vm, link.host, HOST_ADDRESS), is_delivered(link.host, link.vm, VM_ADDRESSES[4])]


def start_agent(host: Host) -> None:
    host.start_agent()
    wait_until(lambda: host.try_local_command("local", "wait", VM_ID).returncode == 0, "the gate is open")


def attach_port(host: Host, uplink: str) -> None:
    host.run_local_command("port", "attach", VM_ID, "--tap", "tap0", "--uplink", uplink)


def read_counters(host: Host) -> dict[str, int]:
    return {name: value for name, value in host.run_local_command("port", "list")[0].items() if isinstance(value, int)}


def check_host_stack_is_disconnected(link: FilteredLink, host: Host) -> None:
    link.host.run_ip(
        f"address add {HOST_ADDRESS}/32 dev lo",
        f"link set tap0 address {HOST_MAC}",
        f"route add {VM_ADDRESSES[4]} dev tap0",
        f"neighbor add {VM_ADDRESSES[4]} lladdr {VM_MAC} dev tap0",
    )
    link.vm.run_ip(f"neighbor add {HOST_ADDRESS} lladdr {HOST_MAC} dev eth0")
    check_condition(list_host_paths(link) == [False, False], "the host's stack bypasses a running agent")
    host.kill_agent()
    check_condition(list_host_paths(link) == [False, False], "the host's stack bypasses a dead agent")
    check_condition(not is_forwarding(link), "a dead agent forwards")
    link.host.run_command("tc", "qdisc", "delete", "dev", "tap0", "clsact")
    check_condition(list_host_paths(link) == [True, True], "the check cannot see a path to the host's stack")
    start_agent(host)
    check_condition(list_host_paths(link) == [False, False], "a restarted agent left the host's stack connected")
    check_condition(is_forwarding(link), "the port was not attached again")


def check_refusals(link: FilteredLink, host: Host) -> None:
    link.host.run_ip(
        "link add free0 type veth peer name free1",
        "link add bridged0 type veth peer name bridged1",
        "link add spare type bridge",
        "link set bridged0 master spare",
    )
    for vm, tap, uplink, message in (
        ("other", "free0", "management", "has the host's address"),
        ("other", "bridged0", "free0", "belongs to spare"),
        ("other", "free0", "uplink", "ports cannot share one"),
        ("other", "free0", "free0", "are both free0"),
        ("other", "free0", "lo", "not Ethernet"),
        (VM_ID, "free0", "free1", "detach it first"),
    ):
        result = host.try_local_command("port", "attach", vm, "--tap", tap, "--uplink", uplink)
        check_condition(result.returncode == 4 and message in result.stderr, f"expected {message!r}: {result}")
    attach_port(host, "uplink")
    check_condition(is_forwarding(link), "a refused or repeated attachment broke the port")


def check_tcp_inside_vxlan(link: FilteredLink, host: Host) -> None:
    variants = ((4, "udpcsum"), (4, "noudpcsum"), (6, ""))
    for network, (family, checksum) in enumerate(variants, start=1):
        for index, namespace, remote in ((1, link.client, VM_ADDRESSES), (2, link.vm, CLIENT_ADDRESSES)):
            options = f"id {network} remote {remote[family]} dstport {4788 + network} dev eth0 {checksum}"
            namespace.run_ip(
                f"link add vxlan{network} up type vxlan {options}",
                f"address add 10.{network}.0.{index}/24 dev vxlan{network}",
            )
        transfer_stream(link.client, link.vm, f"10.{network}.0.2")
        transfer_stream(link.vm, link.client, f"10.{network}.0.1")
    check_condition(read_counters(host)["transmit_errors"] == 0, f"an interface refused frames: {read_counters(host)}")


def check_queue_overflow_is_counted(link: FilteredLink, host: Host) -> None:
    def count_frames() -> int:
        port = read_counters(host)
        return port["received"] + port["receive_errors"] + port["discarded"]

    check_condition(is_forwarding(link), "the port does not forward")
    frame_count, previous_count = 20_000, count_frames()
    process_id = host.run_local_command("local", "status")["process_id"]
    with link.client.create_socket(socket.AF_INET, socket.SOCK_DGRAM) as client:
        os.kill(process_id, signal.SIGSTOP)
        try:
            for _ in range(frame_count):
                client.sendto(bytes(1000), (VM_ADDRESSES[4], UDP_PORT))
        finally:
            os.kill(process_id, signal.SIGCONT)
    wait_until(lambda: count_frames() - previous_count >= frame_count, "every frame is counted")
    check_condition(read_counters(host)["receive_errors"] > 0, "the queue did not overflow")


def check_additional_mac(cluster: Cluster, link: FilteredLink) -> None:
    link.vm.run_ip(
        f"link add link eth0 name virtual address {VIRTUAL_MAC} up type macvlan",
        f"address add {VIRTUAL_ADDRESS}/32 dev virtual",
    )
    link.client.run_ip(f"neighbor add {VIRTUAL_ADDRESS} lladdr {VIRTUAL_MAC} dev eth0")
    cluster.call_api("PATCH", f"vms/{VM_ID}", {"addresses": [*VM_ADDRESSES.values(), VIRTUAL_ADDRESS]})
    for macs in ([], [VIRTUAL_MAC], []):
        cluster.call_api("PATCH", f"vms/{VM_ID}", {"additional_macs": macs})
        was_delivered = is_delivered(link.client, link.vm, VIRTUAL_ADDRESS)
        check_condition(was_delivered == bool(macs), f"{was_delivered=} with additional_macs={macs}")
    link.vm.run_ip("link delete virtual")


def check_random_link_local_address(cluster: Cluster, link: FilteredLink) -> None:
    """The client is a router that answers a solicitation by unicast. The guest's address is declared once it exists."""
    with link.client.create_socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6) as router:
        router.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_UNICAST_HOPS, 255)
        router.settimeout(20)
        link.client.run_command("sysctl", "net.ipv6.conf.eth0.forwarding=1")
        link.vm.run_ip("address flush dev eth0 scope link")
        link.vm.run_command("sysctl", "net.ipv6.conf.eth0.accept_dad=1", "net.ipv6.conf.eth0.addr_gen_mode=3")
        link_local_address = link.vm.run_command("ip", "-brief", "address", "show", "dev", "eth0", "scope", "link")
        addresses = [*VM_ADDRESSES.values(), str(ADVERTISED_PREFIX), link_local_address.split()[2].partition("/")[0]]
        cluster.call_api("PATCH", f"vms/{VM_ID}", {"addresses": addresses})
        messages = iter(lambda: router.recvfrom(1500), None)
        guest = next(source for data, source in messages if data[0] == ROUTER_SOLICITATION and "ff:fe" not in source[0])
        header = struct.pack("!B15x", ROUTER_ADVERTISEMENT)
        # A /64 that is on the link and for autoconfiguration, for 600 s.
        prefix_option = struct.pack("!BBBBII4x", 3, 4, 64, 0xC0, 600, 600) + ADVERTISED_PREFIX[0].packed
        router.sendto(header + prefix_option, guest)
    list_addresses = ("ip", "address", "show", "to", str(ADVERTISED_PREFIX), "-tentative")
    wait_until(lambda: link.vm.run_command(*list_addresses) != "", "the guest has an address of the advertised prefix")


def check_bridged_tap_as_uplink(link: FilteredLink, host: Host) -> None:
    host.run_local_command("port", "detach", VM_ID)
    check_condition(not is_forwarding(link), "a detached port forwards")
    link.host.run_command("tc", "qdisc", "delete", "dev", "uplink", "clsact")
    link.host.run_ip(
        "link add bridge up type bridge",
        "link set uplink master bridge",
        "tuntap add uplink0 mode tap",
        "link set uplink0 up master bridge",
    )
    attach_port(host, "uplink0")
    wait_until(lambda: is_forwarding(link), "the port forwards through the bridge")
    host.run_local_command("local", "restart")
    check_condition(is_forwarding(link), "the port did not survive a graceful restart")


def check_replaced_interface_is_not_attached_again(link: FilteredLink, host: Host) -> None:
    host.kill_agent()
    link.host.run_ip("link delete tap0", "tuntap add tap0 mode tap")
    start_agent(host)
    check_condition(host.run_local_command("port", "list") == [], "an interface was taken for its predecessor")


def check_slow_attachment_succeeds(link: FilteredLink, host: Host) -> None:
    """The runs of `tc` take longer together than the client's timeout for an ordinary request."""
    slow_tc = host.namespace.directory / "tc"
    slow_tc.write_text(f'#!/bin/sh\nsleep 1.5\nexec {shutil.which("tc")} "$@"\n')
    slow_tc.chmod(0o755)
    host.kill_agent()
    host.agent_command[:0] = ["env", f"PATH={slow_tc.parent}:{os.environ['PATH']}"]
    start_agent(host)
    link.host.run_ip("link add slow-uplink up type veth peer name slow-peer")
    attach_port(host, "slow-uplink")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    with open_testbed() as testbed:
        cluster = Cluster(testbed, parser.parse_args().binary)
        link, host = create_agent_link(cluster, RULES)
        for check_identity in (check_additional_mac, check_random_link_local_address):
            check_identity(cluster, link)
            print(f"passed: {check_identity.__name__}")
        for run_check in (
            check_host_stack_is_disconnected,
            check_refusals,
            check_tcp_inside_vxlan,
            check_queue_overflow_is_counted,
            check_bridged_tap_as_uplink,
            check_replaced_interface_is_not_attached_again,
            check_slow_attachment_succeeds,
        ):
            run_check(link, host)
            print(f"passed: {run_check.__name__}")


if __name__ == "__main__":
    main()
