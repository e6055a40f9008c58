"""Network delay between the nodes of a `Cluster`. A child process forwards their packets through a TUN device."""

import contextlib
import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import select
import socket
import struct
import subprocess
import threading
from pathlib import Path

from driver.addresses import get_address
from driver.tap_guest import TUNSETIFF
from driver.waiting import read_clock

IFF_TUN_NO_PI = 0x1001
QUEUE_DELAY_LIMIT = 0.03
DEVICE, NODE_NETWORK = "delay0", "127.0.0.0/13"


def forward_packets(descriptor, control):
    """Writes each packet back after the delay of its (source, destination). Packets of one pair stay in order."""
    links, queue, last_times, idle_times, counter = {}, [], {}, {}, itertools.count()
    while True:
        timeout = max(0, queue[0][0] - read_clock()) if queue else None
        readable = select.select([descriptor, control], [], [], timeout)[0]
        if control in readable:
            links = control.recv()
            control.send(None)
        if descriptor in readable:
            with contextlib.suppress(BlockingIOError):
                for _ in range(64):
                    packet = os.read(descriptor, 65536)
                    pair = packet[12:20]
                    delay, jitter, loss_rate, byte_rate = links.get(pair, (0, 0, 0, 0))
                    if byte_rate:
                        queue_delay = max(0, idle_times.get(pair[4:], 0) - read_clock())
                        if queue_delay > QUEUE_DELAY_LIMIT:
                            continue
                        idle_times[pair[4:]] = read_clock() + queue_delay + len(packet) / byte_rate
                        delay += queue_delay + len(packet) / byte_rate
                    if not loss_rate or random.random() >= loss_rate:
                        last_times[pair] = max(last_times.get(pair, 0), read_clock() + delay + jitter * random.random())
                        heapq.heappush(queue, (last_times[pair], next(counter), packet))
        while queue and queue[0][0] <= read_clock():
            os.write(descriptor, heapq.heappop(queue)[2])


class DelayNetwork:
    """Create it after `enter_namespaces`, and before any node or thread. The driver's own traffic has no delay."""

    def __init__(self):
        descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", DEVICE.encode(), IFF_TUN_NO_PI))
        for name, value in [("route_localnet", 1), ("accept_local", 1), ("rp_filter", 0)]:
            for device in ("all", DEVICE):
                Path(f"/proc/sys/net/ipv4/conf/{device}/{name}").write_text(str(value))
        commands = [
            f"link set {DEVICE} mtu 9000 txqueuelen 10000 up",
            f"route add default dev {DEVICE} table 100",
            "rule add pref 30 lookup local",
            f"rule add pref 20 iif lo from 127.1.0.0/16 to {NODE_NETWORK} lookup 100",
            *[f"rule add pref 20 iif lo from 127.{subnet}.0.0/16 to {NODE_NETWORK} lookup 100" for subnet in (2, 3, 4)],
            "rule del pref 0",
        ]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
        self.control, child_control = multiprocessing.Pipe()
        multiprocessing.Process(target=forward_packets, args=(descriptor, child_control), daemon=True).start()
        self.links, self.lock = {}, threading.Lock()

    def set_round_trip(self, nodes, peers, round_trip, jitter=0, loss_rate=0, byte_rate=0):
        """Gives each link between `nodes` and `peers` a round trip of `round_trip` seconds, half in each direction.

        With `byte_rate`, all such links to one node share that many bytes per second."""
        with self.lock:
            for node, peer in itertools.product(nodes, peers):
                first, second = socket.inet_aton(get_address(node)), socket.inet_aton(get_address(peer))
                if node != peer:
                    self.links[first + second] = self.links[second + first] = (
                        round_trip / 2,
                        jitter,
                        loss_rate,
                        byte_rate,
                    )
            self.control.send(self.links)
            self.control.recv()
