"""A cordon keeps the QEMU driver from returning the gate to the source that still runs the VM.

Trigger: the source is cordoned, as by `host evacuate`. The migration is cut over by mistake during the copy, and the
driver is then interrupted.
Expected (docs/hypervisor.md): a signal during the copy leaves the VM on its source, with its network.
Got: the return gets 409 `host-cordoned`, so the VM runs without a gate.
--control: no cordon.
"""

import signal

from driver.errors import require
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_tap_port("host-0", "web"))
    target = testbed.start_linux_guest(testbed.attach_tap_port("host-1", "web"), is_incoming=True)
    if not arguments.control:
        require(testbed.run_client("host", "cordon", "host-0")[0] == 0, "the cordon failed")
    source.set_copy_rate(1 << 20)
    command = testbed.start_client(*testbed.get_migration_arguments("web", "host-0", "host-1", source, target))
    source.wait_for_copy_start()
    require(testbed.run_client("vm", "migrate", "web", "--cutover")[0] == 0, "the cutover failed")
    command.send_signal(signal.SIGINT)
    testbed.finish_client(command)
    require(source.get_run_state() == "running", "the source QEMU does not run")
    is_reachable = is_guest_reachable(5)
    return not is_reachable, f"the VM is placed on {testbed.get_vm('web')['host']}; the guest answers: {is_reachable}"


run_testbed_case(check_case)
