#!/usr/bin/env python3
"""ND1: a guest redirects a router's traffic for another node's random link-local address to itself.

Trigger: a VM without any rule declares no link-local address. After a router advertisement, its guest sends the router a
neighbor advertisement for the RFC 7217 address of another machine on the link.
Expected (docs/packets.md): the port drops it, and the router keeps reaching that machine.
Got: the router's neighbor entry changes to the guest's MAC, and its datagrams no longer reach the machine.
--control: the VM declares a link-local address. Needs root.
"""

import ipaddress
import socket
import struct
import time

from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import compute_checksum
from driver.guests import create_guest
from driver.namespaces import create_bridge, create_peer, create_socket, run_shell

ROUTER, VICTIM = "fe80::1", "fe80::1234:5678:9abc:def0"
ROUTER_MAC, VICTIM_MAC, GUEST_MAC = "52:54:00:00:00:01", "52:54:00:00:00:09", "52:54:00:00:00:05"


def pack_mac(mac):
    return bytes.fromhex(mac.replace(":", ""))


def send_discovery(namespace, source_mac, destination_mac, source, destination, message_type, body):
    addresses = ipaddress.ip_address(source).packed + ipaddress.ip_address(destination).packed
    length = 4 + len(body)
    checksum = compute_checksum(addresses + struct.pack("!IIBBH", length, 58, message_type, 0, 0) + body)
    header = (
        pack_mac(destination_mac)
        + pack_mac(source_mac)
        + struct.pack("!HIHBB", 0x86DD, 6 << 28, length, 58, 255)
        + addresses
    )
    with create_socket(namespace, socket.SOCK_RAW, socket.AF_PACKET) as packet_socket:
        packet_socket.sendto(header + bytes([message_type, 0]) + checksum + body, ("eth0", 0))


def is_victim_reached():
    with (
        create_socket("router", socket.SOCK_DGRAM, socket.AF_INET6) as sender,
        create_socket("victim", socket.SOCK_DGRAM, socket.AF_INET6) as receiver,
    ):
        receiver.bind(("::", 5000))
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
        sender.sendto(b"data", (VICTIM, 5000))
        try:
            return receiver.recv(64) == b"data"
        except TimeoutError:
            return False


def list_violations():
    create_bridge()
    with DevCluster(host_count=1, relay_count=1) as cluster:
        create_peer("router", ROUTER_MAC, [f"{ROUTER}/64"])
        create_peer("victim", VICTIM_MAC, [f"{VICTIM}/64"])
        create_guest(
            cluster, "vm", "host-0", [], GUEST_MAC, ["2001:db8::5/64"] + ["fe80::aaaa:bbbb:cccc:dddd/64"] * IS_CONTROL
        )
        time.sleep(2)
        send_discovery(
            "router",
            ROUTER_MAC,
            "33:33:00:00:00:01",
            ROUTER,
            "ff02::1",
            134,
            struct.pack("!BBHII", 64, 0, 1800, 0, 0) + b"\1\1" + pack_mac(ROUTER_MAC),
        )
        require(is_victim_reached(), "the router did not reach the victim at first")
        time.sleep(1.5)
        send_discovery(
            "vm",
            GUEST_MAC,
            ROUTER_MAC,
            VICTIM,
            ROUTER,
            136,
            b"\x60\0\0\0" + ipaddress.ip_address(VICTIM).packed + b"\2\1" + pack_mac(GUEST_MAC),
        )
        time.sleep(0.3)
        entry = run_shell(f"ip -6 neighbor show {VICTIM}", "router").strip()
        return [f"the router's entry is `{entry}`; it reaches the victim: {is_victim_reached()}"] * (GUEST_MAC in entry)


run_case(list_violations)
