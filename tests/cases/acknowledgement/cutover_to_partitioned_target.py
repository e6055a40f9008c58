"""`vm migrate` commits the cutover to a target that a partition has just cut off, and both copies stay paused.

Trigger: during the last lease of the copy, the target's agent is cut off from every other Epochwall node. The QEMU
processes and the sockets that the driver uses stay reachable. With `--stall`, the lease is 20 s and the target's agent is
stopped with SIGSTOP instead.
Expected (docs/hypervisor.md): the guest runs on its source, as it does if the partition begins one lease earlier.
Got: both copies stay paused until the fault ends. Neither a repeat nor `--roll-back` changes that.
`--control` begins the fault more than one lease before the end of the copy.
"""

import os
import signal
import sys
import time

from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case

LEASE_MS = 20_000 if "--stall" in sys.argv else 5000


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_tap_port("host-0", "web"))
    target = testbed.start_linux_guest(testbed.attach_tap_port("host-1", "web"), is_incoming=True)
    command = [*testbed.get_migration_arguments("web", "host-0", "host-1", source, target), "--timeout-ms", 25_000]
    source.set_copy_rate(1 << 20)
    client = testbed.start_client(*command)
    source.wait_for_copy_start()
    if arguments.stall:
        process_id = testbed.signal_agent("host-1", signal.SIGSTOP)
        testbed.cleanup.callback(os.kill, process_id, signal.SIGCONT)
    else:
        testbed.cluster.isolate_node("host-1")
    if arguments.control:
        time.sleep(LEASE_MS / 1000 + 2)
    source.set_copy_rate(1 << 30)
    exit_codes = [testbed.finish_client(client)[0]]
    for options in ([], ["--roll-back"]):
        if "running" not in (source.get_run_state(), target.get_run_state()):
            exit_codes.append(testbed.run_client(*command, *options)[0])
    is_reachable = is_guest_reachable(5)
    return not is_reachable, (
        f"exit codes {exit_codes}; the source QEMU is {source.get_run_state()}, and "
        f"the target QEMU is {target.get_run_state()}; the guest answers: {is_reachable}"
    )


run_testbed_case(
    check_case,
    cluster_arguments=("--lease-ms", str(LEASE_MS)),
    add_arguments=lambda parser: parser.add_argument("--stall", action="store_true"),
)
