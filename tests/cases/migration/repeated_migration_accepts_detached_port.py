"""A repeated `vm migrate` exits with 0 and quits the source, although the target no longer has the VM's port.

Trigger: the first `vm migrate` is killed during the copy, the target's port is detached, and the command is repeated.
Expected (docs/hypervisor.md): a rollback, as in a first run whose port is detached during the copy.
Got: exit code 0, and an unreachable guest.
`--control` detaches the port too, and does not kill the first command.
"""

from driver.errors import require
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_tap_port("host-0", "web"))
    target = testbed.start_linux_guest(testbed.attach_tap_port("host-1", "web"), is_incoming=True)
    require(is_guest_reachable(), "the guest does not answer on its source")
    source.set_copy_rate(1 << 20)
    command = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    client = testbed.start_client(*command)
    source.wait_for_copy_start()
    if not arguments.control:
        client.kill()
        client.wait()
    testbed.run_local_command("host-1", "port", "detach", "web")
    if not arguments.control:
        client = testbed.start_client(*command, "--run-state", "running")
    source.set_copy_rate(1 << 30)
    exit_code, _ = testbed.finish_client(client)
    is_reachable = is_guest_reachable(5)
    return not is_reachable, (
        f"exit code {exit_code}; the source QEMU is {source.get_run_state()}; the guest answers: {is_reachable}"
    )


run_testbed_case(check_case)
