#!/usr/bin/env python3
"""A predecessor that is killed after the commit point leaves a vhost-user guest without its transmit interrupt.

Trigger: during a takeover's pause, a mock guest fills its transmit ring and waits for the interrupt. The predecessor returns the
descriptors, and gets SIGKILL after the commit point, before it has signaled the call eventfd. strace widens both intervals.
Expected (docs/hypervisor.md, docs/vhost-user.md): the guest gets an interrupt for the used descriptors, as it does from an agent that starts after a crash,
and the switch receives their frames.
Got: the successor finds the ring empty, keeps the connection, and never signals.
--control: the predecessor is not killed.
"""

import os
import select
import signal
import struct

from driver.errors import require
from driver.processes import has_exited
from driver.testbed import run_testbed_case
from driver.vhost_user import attach_ring_port, wait_for_delivery
from driver.waiting import poll_condition, wait_or_raise

FRAME_COUNT = 32


def check_case(testbed, arguments):
    guest, switch, _ = attach_ring_port(testbed)
    call = os.eventfd(0)
    guest.send_request(guest.SET_VRING_CALL, struct.pack("=Q", guest.TRANSMIT_QUEUE), [call])
    wait_for_delivery(guest, switch)
    os.eventfd_read(call)
    predecessor_id = testbed.signal_agent("host-0", 0)
    testbed.trace_worker(predecessor_id)
    trace_file, log_file = testbed.directory / "successor.trace", testbed.directory / "successor.log"
    trace_file.touch()
    tracer = [
        "strace",
        "-f",
        "--seccomp-bpf",
        "-o",
        trace_file,
        "-e",
        "trace=dup3",
        "-e",
        "inject=dup3:delay_enter=100ms",
    ]
    with log_file.open("w") as log:
        testbed.start_process(
            [*tracer, *testbed.cluster.nodes["host-0"]["command"], "--take-over"], stdout=log, stderr=log
        )
    wait_or_raise(lambda: "dup3(" in trace_file.read_text(), "the successor restores the port")
    expected_index, start_count = (guest.get_used_index() + FRAME_COUNT) & 0xFFFF, switch.get_used_index()
    guest.offer_descriptors(FRAME_COUNT)
    wait_or_raise(lambda: "took over" in log_file.read_text(), "the successor has passed the commit point")
    if not arguments.control and not has_exited(predecessor_id):
        os.kill(predecessor_id, signal.SIGKILL)
    wait_or_raise(lambda: has_exited(predecessor_id), "the predecessor has exited")
    require(guest.get_used_index() == expected_index, "the descriptors were not returned")
    has_interrupt = bool(select.select([call], [], [], 5)[0])
    poll_condition(lambda: switch.get_used_index() - start_count >= FRAME_COUNT, 5)
    delivered_count = switch.get_used_index() - start_count
    has_bug = not has_interrupt or delivered_count != FRAME_COUNT
    result = (
        f"the guest got {'an' if has_interrupt else 'no'} interrupt within 5 s for {FRAME_COUNT} used descriptors; "
        f"the switch received {delivered_count} of their frames"
    )
    return has_bug, f"{result}"


run_testbed_case(check_case, needs_qemu=False, host_count=1)
