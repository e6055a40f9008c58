"""Fills the connection table of the VM "vm" of a `Cluster` through the probe port."""

import collections
import random
import socket
import struct
import time

from driver.addresses import CLIENT_PORT, VM_ADDRESS, get_address
from driver.errors import require
from driver.frames import INGRESS, build_tcp_frame
from driver.probes import PROBE_CLIENT, VERDICT_NAMES, build_probe

FLOOD_PORT, WINDOW_SIZE = 5000, 100
GENERATOR = random.Random(1)


def count_forwarded(packets):
    verdicts = PROBE_CLIENT.get_verdicts("host-0", "vm", packets, window_size=32)
    require("no_reply" not in verdicts, "host-0 did not answer a probe")
    return verdicts.count("forwarded")


def open_streams(requests, replies):
    for delay in (3, 0):
        require(count_forwarded(requests + replies) == 2 * len(requests), "a permitted exchange was dropped")
        time.sleep(delay)


def send_syns(count):
    count_forwarded((build_tcp_frame("203.0.113.9", VM_ADDRESS, 10000 + index, 22), INGRESS) for index in range(count))


def send_random_flows(host, direction, first_octets, count):
    """Sends `count` datagrams between FLOOD_PORT and random peers in `first_octets`. Returns the number of each verdict."""
    probe, verdicts = bytearray(build_probe(1, "vm", direction, FLOOD_PORT, 0)), collections.Counter()
    address_offset, port_offset = (-16, -8) if direction == INGRESS else (-12, -6)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
        probe_socket.connect((get_address(host), CLIENT_PORT))
        probe_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("qq", 5, 0))
        for window in range(count // WINDOW_SIZE):
            prefix = first_octets[window % len(first_octets)] << 24
            for _ in range(WINDOW_SIZE):
                struct.pack_into("!I", probe, address_offset, prefix | GENERATOR.getrandbits(24))
                struct.pack_into("!H", probe, port_offset, 32768 + GENERATOR.getrandbits(14))
                probe_socket.send(probe)
            verdicts.update(VERDICT_NAMES[probe_socket.recv(64)[8]] for _ in range(WINDOW_SIZE))
    return verdicts
