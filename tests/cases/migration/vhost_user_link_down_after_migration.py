"""A guest on a vhost-user port has no network on its target if the source agent dies during the copy.

Trigger: `vm migrate` of a guest with a vhost-user NIC. The source agent is killed during the copy, and is still down
when the copy ends. With --signal TERM it is stopped gracefully instead.
Expected (docs/hypervisor.md: "the source agent dies: the VM runs on its target"): once the command has succeeded, the
guest answers on its healthy target, whose gate is open.
Got: exit 0 and an open gate, but the guest never answers. QEMU sets the NIC's link down when its back end disconnects,
and that state migrates with the device. Nothing sets it up again.
"""

import signal

from driver.errors import require
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_vhost_user_port("host-0", "web"))
    require(is_guest_reachable(), "the guest does not answer before the migration")
    target = testbed.start_linux_guest(testbed.attach_vhost_user_port("host-1", "web"), is_incoming=True)
    source.set_copy_rate(1 << 20)
    command = testbed.start_client(*testbed.get_migration_arguments("web", "host-0", "host-1", source, target))
    source.wait_for_copy_start()
    if not arguments.control:
        testbed.stop_agent("host-0", signal.Signals[f"SIG{arguments.signal}"])
    source.set_copy_rate(1 << 30)
    exit_code, _ = testbed.finish_client(command)
    require(target.get_run_state() == "running", "the VM does not run on its target")
    is_reachable = is_guest_reachable(20)
    result = (
        f"vm migrate exited with {exit_code}, the target's gate has is_open={testbed.is_gate_open('host-1', 'web')}, "
        f"and the guest {'answers' if is_reachable else 'did not answer for 20 s'}"
    )
    if not is_reachable:
        target.execute_command("set_link", {"name": "nic", "up": True})
        result += f"; after QMP set_link up=true, it {'answers' if is_guest_reachable() else 'still does not answer'}"
    return exit_code == 0 and not is_reachable, result


run_testbed_case(
    check_case, add_arguments=lambda parser: parser.add_argument("--signal", choices=("KILL", "TERM"), default="KILL")
)
