#!/usr/bin/env python3
"""A TAP that is created and set up while the libvirt service is down, as in a hot-plug without the script, has no filter.

Expected (docs/libvirt.md, New TAPs): whatever its name, its guest reaches the host neither with IPv4, IPv6 nor ARP, and one named
by libvirt reaches no other member of a bridge. The service restores deleted rules. Each exempt kind of TAP works.
"""

import json
import socket
import subprocess
import tempfile
from pathlib import Path

from driver.addresses import PEER_ADDRESS, PEER_MAC
from driver.case import run_case
from driver.environment import get_binary
from driver.namespaces import create_peer, create_socket, run_shell
from driver.plugged_guests import HOST_ADDRESS, count_datagrams, count_datagrams_at_host, start_guest
from driver.waiting import poll_condition

STATUS_XML = """<domstatus state='running'><domain><name>old</name><uuid>1</uuid><devices><interface type='ethernet'>
<mac address='52:54:00:00:00:05'/><target dev='tap-old'/></interface></devices></domain></domstatus>"""
ALL_PATHS = ["ARP", "IPv4", "IPv6"]


def create_guest(tap, options=""):
    """The guest's namespace has the name of its TAP."""
    start_guest(tap, tap)
    run_shell(f"ip link set {tap} up {options}; ip address add fe80::1/64 dev {tap} nodad")
    run_shell("ip address add fe80::2/64 dev eth0 nodad", tap)


def is_delivered(sender, receiver, address):
    receiver.settimeout(0.5)
    sender.sendto(b"data", address)
    return count_datagrams(receiver) > 0


def list_host_paths(tap):
    mac = json.loads(run_shell(f"ip -json link show {tap}"))[0]["address"]
    run_shell(f"ip route replace 10.0.0.0/24 dev {tap}; ip neighbor flush dev {tap}")
    run_shell(f"ip neighbor flush dev eth0 nud all; ip neighbor replace fe80::1 lladdr {mac} dev eth0", tap)
    with create_socket(tap, socket.SOCK_DGRAM) as sender:
        sender.sendto(b"data", (HOST_ADDRESS, 9))
    with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as receiver:
        receiver.bind(("::", 0))
        index = json.loads(run_shell("ip -json link show eth0", tap))[0]["ifindex"]
        with create_socket(tap, socket.SOCK_DGRAM, socket.AF_INET6) as sender:
            has_ipv6 = is_delivered(sender, receiver, ("fe80::1", receiver.getsockname()[1], 0, index))
    has_arp = mac in run_shell(f"ip neighbor show {HOST_ADDRESS}", tap)
    results = (has_arp, count_datagrams_at_host(tap, tap) > 0, has_ipv6)
    return [name for name, is_open in zip(ALL_PATHS, results, strict=True) if is_open]


def can_reach_member(tap):
    with create_socket(tap, socket.SOCK_DGRAM) as sender, create_socket("peer", socket.SOCK_DGRAM) as receiver:
        receiver.bind((PEER_ADDRESS, 0))
        run_shell(f"ip neighbor replace {PEER_ADDRESS} lladdr {PEER_MAC} dev eth0", tap)
        return is_delivered(sender, receiver, receiver.getsockname())


def check_service(directory):
    run_shell(f"ip address add {HOST_ADDRESS}/32 dev lo")
    create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
    (directory / "old.xml").write_text(STATUS_XML)
    create_guest("tap-old")
    options = [f"--{name}-directory={directory}" for name in ("data", "status", "record")]
    with subprocess.Popen([get_binary(), "libvirt", "--bridge=br0", *options]) as service:
        try:
            for step in ("the service's start", "`flush ruleset`"):
                if not poll_condition(lambda: run_shell("nft list tables").count("epochwall") == 3):
                    return [f"the rules are missing after {step}"]
                if "start" in step:
                    run_shell("nft flush ruleset")
            create_guest("vpn")
            run_shell("ip address add 192.0.2.1/32 dev vpn")
            poll_condition(lambda: '"vpn"' in run_shell("nft list set inet epochwall exempt_names"))
        finally:
            service.kill()
    for tap, options in (("tap0", ""), ("late", ""), ("routed", "group 1")):
        create_guest(tap, options)
    violations = [f"{tap} reaches the host with {paths}" for tap in ("tap0", "late") if (paths := list_host_paths(tap))]
    for tap in ("tap-old", "vpn", "routed"):
        if not poll_condition(lambda tap=tap: list_host_paths(tap) == ALL_PATHS):
            violations.append(f"{tap} is exempt, and has only {list_host_paths(tap)}")
    for tap in ("vnet7", "other"):
        create_guest(tap, "master br0")
    if not poll_condition(lambda: can_reach_member("other")):
        violations.append("another program's TAP passes nothing in a bridge")
    if can_reach_member("vnet7"):
        violations.append("libvirt's TAP passes frames in a bridge")
    return violations


def check_case():
    with tempfile.TemporaryDirectory() as directory:
        return check_service(Path(directory))


run_case(check_case, has_bridge=True)
