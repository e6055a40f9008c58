"""Sends frames to an agent's probe port, and reads the verdicts. docs/packets.md describes the protocol."""

import contextlib
import itertools
import socket
import struct
import threading
import time

from driver.addresses import CLIENT_PORT, get_address
from driver.errors import require
from driver.frames import ACK, INGRESS, TCP, UDP, build_tcp_frame, build_udp_frame, order_endpoints
from driver.rules import ALLOWED_PORT
from driver.waiting import read_clock, wait_until

FORWARDED, GATE_CLOSED, LEASE_EXPIRED = range(3)
VERDICT_NAMES = (
    "forwarded gate_closed lease_expired denied_by_rule no_matching_rule connection_revoked table_full truncated "
    "inconsistent_length malformed_header vlan_tag unknown_ether_type source_route extension_chain_too_long "
    "invalid_tcp_flags spoofed_mac spoofed_address identity_undeclared guest_server_message invalid_fragment "
    "overlapping_fragment missing_first_fragment invalid_offload transmit_failed origin_pinned"
).split()
NO_REPLY = None, None, None
TAGS = itertools.count(1)


def get_verdict_name(verdict):
    if verdict is None:
        return None
    return VERDICT_NAMES[verdict] if verdict < len(VERDICT_NAMES) else f"verdict {verdict}"


def build_probe_request(tag, vm, direction, frame):
    return struct.pack("!QBB", tag, direction, len(vm)) + vm.encode() + frame


def build_probe(tag, vm, direction, vm_port, remote_port):
    """Returns a request with an empty UDP datagram between VM_ADDRESS and REMOTE_ADDRESS."""
    frame = build_udp_frame(*order_endpoints(direction, vm_port, remote_port), payload=b"")
    return build_probe_request(tag, vm, direction, frame)


def build_udp_probe(tag, vm, direction, source, source_port, destination, destination_port):
    """Returns a request with an empty UDP datagram that passes the address check of a VM with VM_MAC."""
    frame = build_udp_frame(source, destination, source_port, destination_port, b"", direction)
    return build_probe_request(tag, vm, direction, frame)


class ProbeClient:
    def get_probe_address(self, host):
        return get_address(host), CLIENT_PORT

    def exchange_probe(self, host, request, timeout=0.5):
        """Returns (verdict, epoch, version), or NO_REPLY."""
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
            probe_socket.settimeout(timeout)
            probe_socket.sendto(request, self.get_probe_address(host))
            try:
                return struct.unpack("!QBQQ", probe_socket.recv(64))[1:]
            except OSError:
                return NO_REPLY

    def send_frame(self, host, vm, frame, direction=INGRESS, timeout=0.5):
        return self.exchange_probe(host, build_probe_request(1, vm, direction, frame), timeout)

    def send_probe(self, host, vm, vm_port, direction=INGRESS, remote_port=40000):
        return self.exchange_probe(host, build_probe(1, vm, direction, vm_port, remote_port))

    def is_forwarded(self, host, vm, vm_port):
        return self.send_probe(host, vm, vm_port)[0] == FORWARDED

    def is_frame_forwarded(self, host, vm, frame, direction=INGRESS):
        return self.send_frame(host, vm, frame, direction, timeout=1)[0] == FORWARDED

    def get_verdicts(self, host, vm, packets, window_size=64):
        """Returns the verdict name of each (frame, direction) in `packets`, with at most `window_size` unanswered probes."""
        verdicts, packets, address = [], iter(packets), self.get_probe_address(host)
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
            probe_socket.settimeout(2)
            while window := list(itertools.islice(packets, window_size)):
                tags, replies = [next(TAGS) for _ in window], {}
                for tag, (frame, direction) in zip(tags, window, strict=True):
                    probe_socket.sendto(build_probe_request(tag, vm, direction, frame), address)
                with contextlib.suppress(TimeoutError):
                    while len(replies) < len(tags):
                        tag, verdict = struct.unpack_from("!QB", probe_socket.recv(64))
                        replies[tag] = VERDICT_NAMES[verdict]
                verdicts += [replies.get(tag, "no_reply") for tag in tags]
        return verdicts

    def get_verdict(self, host, vm, frame, direction=INGRESS):
        return self.get_verdicts(host, vm, [(frame, direction)])[0]

    def measure_forwarding(self, host, vm, vm_port, timeout):
        """Returns the seconds for which `host` keeps forwarding, at most `timeout`, or 0 if it drops the first probe."""
        if not self.is_forwarded(host, vm, vm_port):
            return 0
        return wait_until(lambda: not self.is_forwarded(host, vm, vm_port), timeout) or timeout

    def measure_drops(self, host, vm, duration_seconds):
        """Returns the seconds within `duration_seconds` for which `host` answered permitted packets with a drop."""
        start = previous = read_clock()
        dropped_seconds = 0
        while previous < start + duration_seconds:
            verdict = self.send_probe(host, vm, ALLOWED_PORT)[0]
            time.sleep(0.01)
            now = read_clock()
            dropped_seconds += (now - previous) * (verdict not in (FORWARDED, None))
            previous = now
        return dropped_seconds


# Reaches the hosts of any `Cluster`, whose addresses are fixed.
PROBE_CLIENT = ProbeClient()


def send_packet(host, vm, direction, protocol, vm_port, remote_port, flags=ACK, numbers=(1, 1), timeout=2):
    """Returns the name of the verdict, or None without a reply. `numbers` are the TCP sequence and acknowledgement numbers."""
    endpoints = order_endpoints(direction, vm_port, remote_port)
    if protocol == TCP:
        frame = build_tcp_frame(*endpoints, flags, *numbers, direction=direction)
    else:
        require(protocol == UDP, f"protocol {protocol} is neither TCP nor UDP")
        frame = build_udp_frame(*endpoints, b"", direction)
    return get_verdict_name(PROBE_CLIENT.send_frame(host, vm, frame, direction, timeout)[0])


def is_forwarded_from(host, vm, source, destination, destination_port, source_port=40000):
    """Sends one ingress UDP frame. Returns None without a reply."""
    request = build_udp_probe(1, vm, INGRESS, source, source_port, destination, destination_port)
    verdict = PROBE_CLIENT.exchange_probe(host, request)[0]
    return None if verdict is None else verdict == FORWARDED


class Prober(threading.Thread):
    """Sends a permitted packet to `vm` on `host` every `interval` seconds, and records (time, verdict)."""

    def __init__(self, cluster, host, vm, interval=0.002):
        super().__init__(daemon=True)
        self.cluster, self.host, self.vm, self.interval = cluster, host, vm, interval
        self.samples, self.is_stopping = [], False
        self.start()

    def run(self):
        while not self.is_stopping:
            self.samples.append((read_clock(), self.cluster.send_probe(self.host, self.vm, ALLOWED_PORT)[0]))
            time.sleep(self.interval)

    def list_drop_times(self):
        """Returns the times of the probes that the host answered with a drop."""
        return [sent_at for sent_at, verdict in self.samples if verdict not in (FORWARDED, None)]

    def stop(self):
        self.is_stopping = True
        self.join()
