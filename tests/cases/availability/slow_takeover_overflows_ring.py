#!/usr/bin/env python3
"""A takeover loses frames if its pause is longer than a vhost-user ring covers, whatever the machine's speed.

Trigger: a mock guest sends 2,000 permitted frames per second through a ring of 1,024 descriptors, and discards a frame when the
ring is full. strace delays each `dup3` of the successor, which makes its restoration of the port last 1.2 s.
The guest sends until the predecessor has exited and the successor has resumed the port.
Expected (P6): the switch receives every frame.
Got: no process serves the rings during the pause, and the ring overflows.
--delay-messages: the rate is 8,000, and the successor pauses for 200 ms after each message, also around the commit point, where
the predecessor has suspended its workers. The frames that fit into the ring must arrive, and with --require-every-frame the others too.
--control: without the delay.
"""

import time

from driver.errors import require
from driver.processes import has_exited
from driver.testbed import run_testbed_case
from driver.vhost_user import attach_ring_port, wait_for_delivery

FRAMES_PER_SECOND, DELAY_MS = 2_000, 200


def check_case(testbed, arguments):
    guest, switch, _ = attach_ring_port(testbed)
    wait_for_delivery(guest, switch)
    start_count, predecessor_id = switch.get_used_index(), testbed.signal_agent("host-0", 0)
    batch_size = FRAMES_PER_SECOND // 100 * (4 if arguments.delay_messages else 1)
    delay = "sendto:delay_exit" if arguments.delay_messages else "dup3:delay_enter"
    injection = [] if arguments.control else ["-e", f"inject={delay}={DELAY_MS}ms"]
    trace_file = testbed.directory / "successor.trace"
    tracer = ["strace", "-f", "--seccomp-bpf", "-o", trace_file, "-e", "trace=dup3,sendto", *injection]
    log_file = testbed.directory / "successor.log"
    with log_file.open("w") as log:
        testbed.start_process(
            [*tracer, *testbed.cluster.nodes["host-0"]["command"], "--take-over"], stdout=log, stderr=log
        )
    due_count, lost_count, deadline = 0, 0, time.monotonic() + 30
    while not (has_exited(predecessor_id) and "took over" in log_file.read_text()):
        require(time.monotonic() < deadline, "the successor did not take over")
        switch.offer_descriptors(switch.QUEUE_SIZE)
        due_count += batch_size
        lost_count += batch_size - guest.offer_descriptors(batch_size)
        time.sleep(0.01)
    require(trace_file.read_text().count("dup3(") >= 6, "the successor restored no vhost-user device")
    deadline = time.monotonic() + 5
    while (delivered_count := (switch.get_used_index() - start_count) & 0xFFFF) < due_count - lost_count:
        switch.offer_descriptors(switch.QUEUE_SIZE)
        if time.monotonic() > deadline:
            break
    may_overflow = arguments.delay_messages and not arguments.require_every_frame
    has_bug = delivered_count != due_count - (lost_count if may_overflow else 0)
    return has_bug, f"the switch received {delivered_count} of {due_count} frames; {lost_count} found the ring full"


def add_arguments(parser):
    parser.add_argument("--delay-messages", action="store_true", help="delay the successor after each message")
    parser.add_argument("--require-every-frame", action="store_true", help="count a full ring as a loss")


run_testbed_case(check_case, needs_qemu=False, host_count=1, add_arguments=add_arguments)
