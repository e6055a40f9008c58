#!/usr/bin/env python3
"""A takeover on a busy vhost-user port must deliver every frame that the guest's ring has accepted.

Trigger: a mock guest sends 1M permitted frames per second through a ring of 1,024 descriptors to a mock switch, and discards
a frame when the ring is full, as a DPDK application does. The operator runs `local restart`.
Expected (P6): the switch receives every frame that the guest has not discarded, once.
The discarded frames are only printed; takeover_loses_frames_on_busy_port.py judges them.
--control: the command is `local status`.
"""

import subprocess
import time

from driver.errors import require
from driver.testbed import run_testbed_case
from driver.vhost_user import attach_idle_port, attach_ring_port, wait_for_delivery

FRAMES_PER_SECOND, ROUND_COUNT, DELIVERY_TIMEOUT_SECONDS = 1_000_000, 40, 5


class FrameCounter:
    def __init__(self, guest, switch):
        self.guest, self.switch, self.used_index = guest, switch, switch.get_used_index()
        self.accepted_count, self.discarded_count, self.delivered_count = 0, 0, 0

    def receive_frames(self):
        used_index = self.switch.get_used_index()
        self.switch.offer_descriptors(self.switch.QUEUE_SIZE)
        self.delivered_count += (used_index - self.used_index) & 0xFFFF
        self.used_index = used_index

    def send_frames(self, is_finished):
        """Sends until `is_finished()`. Frames that were due while this process was descheduled are not sent."""
        previous_time = time.monotonic()
        while not is_finished():
            now = time.monotonic()
            if (due_count := min(int((now - previous_time) * FRAMES_PER_SECOND), 128)) >= 32:
                self.receive_frames()
                # The switch must have a buffer for every frame in flight, or its own full ring would drop some.
                free_count = self.switch.QUEUE_SIZE - (self.accepted_count - self.delivered_count)
                count = self.guest.offer_descriptors(min(due_count, free_count))
                self.accepted_count += count
                self.discarded_count += due_count - count
                previous_time = now

    def wait_for_frames(self):
        deadline = time.monotonic() + DELIVERY_TIMEOUT_SECONDS
        while self.delivered_count < self.accepted_count and time.monotonic() < deadline:
            self.receive_frames()


def check_case(testbed, arguments):
    guest, switch, _ = attach_ring_port(testbed)
    _idle_devices = [attach_idle_port(testbed, index) for index in range(arguments.idle_ports)]
    wait_for_delivery(guest, switch)
    data_directory = testbed.cluster.nodes["host-0"]["data_directory"]
    action = "status" if arguments.control else "restart"
    command = [testbed.cluster.binary, "local", action, "--data-directory", data_directory]
    counter = FrameCounter(guest, switch)
    for _ in range(ROUND_COUNT):
        process = testbed.start_process(command, stdout=subprocess.DEVNULL)
        counter.send_frames(lambda process=process: process.poll() is not None)
        require(process.returncode == 0, f"`local {action}` exited with {process.returncode}")
        counter.wait_for_frames()
        if counter.delivered_count != counter.accepted_count:
            break
    return counter.delivered_count != counter.accepted_count, (
        f"the switch received {counter.delivered_count} of {counter.accepted_count} accepted frames; "
        f"{counter.discarded_count} found the ring full"
    )


def add_arguments(parser):
    parser.add_argument("--idle-ports", type=int, default=0, help="further vhost-user ports on the host")


run_testbed_case(check_case, needs_qemu=False, host_count=1, add_arguments=add_arguments)
