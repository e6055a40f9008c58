"""A guest has no network on its target if its source port was detached at the end of the copy, and attached again before the repeat.

Trigger: `port detach` on the source during `vm migrate`. The command is killed, and the copy ends. The operator attaches the
port again, and repeats the command. The control leaves the port detached.
Expected (docs/hypervisor.md: "QEMU sets that link down, and the driver raises it on the target"): the guest answers.
Got: exit code 0, and the link stays down.
"""

import time

from driver.errors import require
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_vhost_user_port("host-0", "web"))
    require(is_guest_reachable(), "the guest does not answer before the migration")
    target = testbed.start_linux_guest(testbed.attach_vhost_user_port("host-1", "web"), is_incoming=True)
    source.set_copy_rate(1 << 20)
    command = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    client = testbed.start_client(*command)
    source.wait_for_copy_start()
    testbed.run_local_command("host-0", "port", "detach", "web")
    client.kill()
    client.wait()
    source.set_copy_rate(1 << 30)
    wait_or_raise(lambda: source.get_run_state() == "postmigrate", "the copy has ended")
    if not arguments.control:
        testbed.attach_vhost_user_port("host-0", "web")
        time.sleep(3)
    command += ["--link-state", "up"] * arguments.control
    exit_code, _ = testbed.finish_client(testbed.start_client(*command, "--run-state", "running"))
    require(exit_code == 0, "the repeat failed")
    is_reachable = is_guest_reachable(20)
    return not is_reachable, f"the repeat succeeded; the guest answers: {is_reachable}"


run_testbed_case(check_case)
