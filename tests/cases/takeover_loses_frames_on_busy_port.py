#!/usr/bin/env python3
"""A takeover loses frames on a busy vhost-user port. The result depends on timing.

Trigger: a mock guest sends 1M permitted frames per second through a ring of 1,024 descriptors to a mock switch, and discards
a frame when the ring is full, as a DPDK application does. The operator runs `local restart`.
Expected (P6): a takeover drops no permitted traffic.
Got: no process serves the rings during the pause, and the ring overflows.
A descheduled worker loses frames too. So each takeover is followed by an equally long interval without one, and the bug counts
only if the takeovers that lose frames outnumber such intervals by MIN_EXCESS_COUNT. A machine without idle CPUs can hide it.
--control: the command is `local status`.
"""

import os
import struct
import subprocess
import time

import migration_driver as driver
import packet_driver

FRAMES_PER_SECOND, ROUND_COUNT, MIN_EXCESS_COUNT = 1_000_000, 40, 14
VIRTIO_F_VERSION_1, VIRTIO_HEADER_BYTES, BUFFER_BYTES = 1 << 32, 12, 2048


class RingDevice(driver.MockGuest):
    """Each slot of `queue` always holds the same descriptor, so offering a frame only advances the available index."""

    QUEUE_SIZE = 1024
    QUEUE_STRIDE, AVAILABLE_OFFSET, USED_OFFSET, BUFFER_START = 0x10000, 0x4000, 0x8000, 0x20000

    def fill_ring(self, queue, length, flags):
        self.queue, self.ring_offset = queue, queue * self.QUEUE_STRIDE + self.AVAILABLE_OFFSET
        for index in range(self.QUEUE_SIZE):
            self.write_descriptor(queue, index, self.BUFFER_START, length, flags)
            struct.pack_into("=H", self.memory, self.ring_offset + 4 + 2 * index, index)
        # `struct.pack_into` clears its destination first, which the agent would see.
        self.words = memoryview(self.memory).cast("H")

    def offer_descriptors(self, count):
        """Returns how many of `count` descriptors fit into the ring."""
        used_index = self.words[(self.queue * self.QUEUE_STRIDE + self.USED_OFFSET) // 2 + 1]
        available_index = self.words[self.ring_offset // 2 + 1]
        count = min(count, self.QUEUE_SIZE - ((available_index - used_index) & 0xFFFF))
        if count:
            self.words[self.ring_offset // 2 + 1] = (available_index + count) & 0xFFFF
            os.eventfd_write(self.kicks[self.queue], 1)
        return count


def count_lost_frames(guest, switch, is_finished):
    """Sends until `is_finished()`. Frames that were due while this process was descheduled are not sent."""
    lost_count, previous_time = 0, time.monotonic()
    while not is_finished():
        now = time.monotonic()
        if (due_count := min(int((now - previous_time) * FRAMES_PER_SECOND), 128)) >= 32:
            switch.offer_descriptors(switch.QUEUE_SIZE)
            lost_count += due_count - guest.offer_descriptors(due_count)
            previous_time = now
    return lost_count


def run_case(testbed, arguments):
    testbed.create_vm("web", "host-0", [packet_driver.EGRESS_RULE], mac="02:00:00:00:00:02")
    guest_path, switch_path = testbed.directory / "web.vhost", testbed.directory / "uplink.vhost"
    guest, switch = RingDevice(guest_path), RingDevice(switch_path)
    testbed.run_local_command(
        "host-0", "port", "attach", "web", "--vhost-user", guest_path, "--uplink-vhost-user", switch_path
    )
    frame = packet_driver.build_udp_frame(driver.GUEST_ADDRESS, packet_driver.PEER_ADDRESS, 4000, 5000)
    content = bytes(VIRTIO_HEADER_BYTES) + frame
    for device in (guest, switch):
        device.start_device(VIRTIO_F_VERSION_1)
    guest.memory[guest.BUFFER_START : guest.BUFFER_START + len(content)] = content
    guest.fill_ring(guest.TRANSMIT_QUEUE, len(content), 0)
    switch.fill_ring(switch.RECEIVE_QUEUE, BUFFER_BYTES, switch.IS_WRITABLE)

    def send_for(seconds):
        deadline = time.monotonic() + seconds
        return count_lost_frames(guest, switch, lambda: time.monotonic() > deadline)

    def is_frame_delivered():
        send_for(0.05)
        return frame in switch.memory[switch.BUFFER_START : switch.BUFFER_START + BUFFER_BYTES]

    data_directory = testbed.cluster.nodes["host-0"]["data_directory"]
    action = "status" if arguments.control else "restart"
    command = [testbed.cluster.binary, "local", action, "--data-directory", data_directory]
    command_losses, baseline_losses = [], []
    for _ in range(ROUND_COUNT):
        switch.memory[switch.BUFFER_START : switch.BUFFER_START + BUFFER_BYTES] = bytes(BUFFER_BYTES)
        driver.wait_until(is_frame_delivered, "the switch receives the guest's frames")
        start, process = time.monotonic(), testbed.start_process(command, stdout=subprocess.DEVNULL)
        command_losses.append(count_lost_frames(guest, switch, lambda process=process: process.poll() is not None))
        duration = time.monotonic() - start
        driver.require_condition(process.returncode == 0, f"`local {action}` exited with {process.returncode}")
        send_for(0.2)
        baseline_losses.append(send_for(duration))
    print(f"frames lost during `local {action}`: {command_losses}\nframes lost without it: {baseline_losses}")
    has_bug = baseline_losses.count(0) - command_losses.count(0) >= MIN_EXCESS_COUNT
    return has_bug, (
        f"{'BUG: ' * has_bug}{ROUND_COUNT - command_losses.count(0)} of {ROUND_COUNT} runs of `local {action}` lost "
        f"frames, and {ROUND_COUNT - baseline_losses.count(0)} intervals without it"
    )


driver.run_script(run_case, __doc__, needs_qemu=False, host_count=1)
