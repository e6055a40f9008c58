"""`vm migrate` accepts a target QEMU whose NIC is on another TAP than the VM's port, exits with 0 and quits the source.

Trigger: the target has a port for the VM, and its QEMU was started with the `ifname` of a TAP that belongs to no port.
Expected (docs/hypervisor.md; the check of QEMU's back ends against the agents' ports): a refusal, and a guest that stays reachable.
Got: exit code 0, and an unreachable guest.
`--control` starts the target QEMU on the port's TAP.
"""

from driver.errors import require
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_tap_port("host-0", "web"))
    network_options = testbed.attach_tap_port("host-1", "web")
    if not arguments.control:
        network_options = ["-netdev", "tap,id=net,ifname=other-tap,script=no,downscript=no"]
    target = testbed.start_linux_guest(network_options, is_incoming=True)
    require(is_guest_reachable(), "the guest does not answer on its source")
    source.set_copy_rate(1 << 30)
    exit_code, _ = testbed.run_client(*testbed.get_migration_arguments("web", "host-0", "host-1", source, target))
    require(exit_code == 0 or not arguments.control, "the migration without a fault failed")
    is_reachable = is_guest_reachable(5)
    return not is_reachable, (
        f"exit code {exit_code}; the source QEMU is {source.get_run_state()}; the guest answers: {is_reachable}"
    )


run_testbed_case(check_case)
