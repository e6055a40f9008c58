#!/usr/bin/env python3
"""A predecessor that is stopped after the commit point blocks a port without a timeout, and the successor reports no fault.

Trigger: the predecessor gets SIGSTOP after the successor has logged "took over", within a turn of a vhost-user port. strace widens
the pause and that turn.
Expected (P6, docs/hypervisor.md): the port forwards, or at least `port list` shows that it does not, or the successor logs that.
Got: no frame passes and the front end's requests get no reply, while `port list` shows an open port without a fault.
--control: the predecessor is not stopped.
"""

import os
import signal
import struct
import subprocess
import time

from driver.processes import has_exited
from driver.testbed import run_testbed_case
from driver.vhost_user import attach_ring_port, wait_for_delivery
from driver.waiting import poll_condition, wait_or_raise


def list_port_states(testbed):
    command = [
        testbed.cluster.binary,
        "port",
        "list",
        "--data-directory",
        testbed.cluster.nodes["host-0"]["data_directory"],
    ]
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
    return [word for line in lines for word in line.split() if not word.isdigit()]


def check_case(testbed, arguments):
    guest, switch, _ = attach_ring_port(testbed)
    guest.send_request(guest.SET_VRING_CALL, struct.pack("=Q", guest.TRANSMIT_QUEUE), [os.eventfd(0)])
    wait_for_delivery(guest, switch)
    predecessor_id, healthy_states = testbed.signal_agent("host-0", 0), list_port_states(testbed)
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
    start_count = switch.get_used_index()
    guest.offer_descriptors(1)
    wait_or_raise(lambda: "took over" in log_file.read_text(), "the successor has passed the commit point")
    if not arguments.control and not has_exited(predecessor_id):
        os.kill(predecessor_id, signal.SIGSTOP)
    time.sleep(0.1)
    guest.offer_descriptors(10)
    is_forwarding = poll_condition(lambda: switch.get_used_index() - start_count >= 10, 10)
    is_reported = list_port_states(testbed) != healthy_states
    print(" ".join(list_port_states(testbed)), log_file.read_text(), sep="\n")
    if not has_exited(predecessor_id):
        os.kill(predecessor_id, signal.SIGCONT)
    wait_or_raise(lambda: switch.get_used_index() - start_count >= 10, "the port forwards after SIGCONT")
    has_bug = not (is_forwarding or is_reported)
    result = f"the port forwarded within 10 s: {is_forwarding}; `port list` showed a fault: {is_reported}"
    return has_bug, f"{result}"


run_testbed_case(check_case, needs_qemu=False, host_count=1)
