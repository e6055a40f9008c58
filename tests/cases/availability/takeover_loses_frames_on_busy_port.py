#!/usr/bin/env python3
"""A takeover loses frames on a busy vhost-user port. The result depends on timing.

Trigger: a mock guest sends 1M permitted frames per second through a ring of 1,024 descriptors to a mock switch, and discards
a frame when the ring is full, as a DPDK application does. The operator runs `local restart`.
Expected (P6): a takeover drops no permitted traffic.
Got: other threads that the takeover wakes preempt the worker on its CPU, and the ring overflows.
A descheduled worker loses frames too. So each takeover is followed by an equally long interval without one, and the bug counts
only if the takeovers that lose frames outnumber such intervals by MIN_EXCESS_COUNT.
A run in which over half of those intervals lose frames proves nothing, and exits with 3.
--control: the command is `local status`.
"""

import subprocess
import time

from driver.errors import BusyMachineError, require
from driver.testbed import run_testbed_case
from driver.vhost_user import BUFFER_BYTES, attach_idle_port, attach_ring_port
from driver.waiting import wait_or_raise

FRAMES_PER_SECOND, ROUND_COUNT, MIN_EXCESS_COUNT = 1_000_000, 40, 6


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


def check_case(testbed, arguments):
    guest, switch, frame = attach_ring_port(testbed)
    _idle_devices = [attach_idle_port(testbed, index) for index in range(arguments.idle_ports)]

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
        wait_or_raise(is_frame_delivered, "the switch receives the guest's frames")
        start, process = time.monotonic(), testbed.start_process(command, stdout=subprocess.DEVNULL)
        command_losses.append(count_lost_frames(guest, switch, lambda process=process: process.poll() is not None))
        duration = time.monotonic() - start
        require(process.returncode == 0, f"`local {action}` exited with {process.returncode}")
        send_for(0.2)
        baseline_losses.append(send_for(duration))
    print(f"frames lost during `local {action}`: {command_losses}\nframes lost without it: {baseline_losses}")
    has_bug = baseline_losses.count(0) - command_losses.count(0) >= MIN_EXCESS_COUNT
    if not has_bug and baseline_losses.count(0) < ROUND_COUNT // 2:
        raise BusyMachineError(
            f"{ROUND_COUNT - baseline_losses.count(0)} of {ROUND_COUNT} intervals without a command lost frames"
        )
    return has_bug, (
        f"{ROUND_COUNT - command_losses.count(0)} of {ROUND_COUNT} runs of `local {action}` lost "
        f"frames, and {ROUND_COUNT - baseline_losses.count(0)} intervals without it"
    )


def add_arguments(parser):
    parser.add_argument("--idle-ports", type=int, default=0, help="further vhost-user ports on the host")


run_testbed_case(check_case, needs_qemu=False, host_count=1, add_arguments=add_arguments)
