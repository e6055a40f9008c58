"""A guest has no network on its target if its vhost-user port on the source is detached during the copy.

Trigger: `port detach` on the source during `vm migrate`. The control leaves the port attached.
Expected (docs/hypervisor.md): once the command has succeeded, the guest answers on its target, whose port is connected.
Got: QEMU sets the link down, and that state migrates. The driver raises it only if the handoff has failed.
"""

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
        testbed.run_local_command("host-0", "port", "detach", "web")
    source.set_copy_rate(1 << 30)
    exit_code, _ = testbed.finish_client(command)
    is_reachable = is_guest_reachable(20)
    return exit_code == 0 and not is_reachable, f"exit code {exit_code}; the guest answers: {is_reachable}"


run_testbed_case(check_case)
