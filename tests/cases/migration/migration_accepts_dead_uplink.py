"""`vm migrate` exits with 0 and quits the source, although the target's port cannot carry the VM's traffic.

Trigger: the target's uplink is down, as after `ip link add` without `up`.
--deleted-during-copy: the uplink is deleted after the command's first check, so `port list` names it in `disconnections`.
Expected (docs/hypervisor.md): a refusal or a rollback, and a guest that stays reachable on its source.
Got: exit code 0, and an unreachable guest.
`--control` leaves the uplink alone.
"""

from driver.errors import require
from driver.namespaces import run_shell
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_tap_port("host-0", "web"))
    target = testbed.start_linux_guest(testbed.attach_tap_port("host-1", "web"), is_incoming=True)
    require(is_guest_reachable(), "the guest does not answer on its source")
    uplink = testbed.run_local_command("host-1", "port", "list")[0]["uplink"]
    if not arguments.control and not arguments.deleted_during_copy:
        run_shell(f"ip link set {uplink} down")
    source.set_copy_rate(1 << 20)
    client = testbed.start_client(*testbed.get_migration_arguments("web", "host-0", "host-1", source, target))
    if arguments.deleted_during_copy:
        source.wait_for_copy_start()
        if not arguments.control:
            run_shell(f"ip link delete {uplink}")
    source.set_copy_rate(1 << 30)
    exit_code, _ = testbed.finish_client(client)
    require(exit_code == 0 or not arguments.control, "the migration without a fault failed")
    is_reachable = is_guest_reachable(5)
    return (
        not is_reachable,
        f"exit code {exit_code}; the guest answers: {is_reachable}",
    )


run_testbed_case(
    check_case, add_arguments=lambda parser: parser.add_argument("--deleted-during-copy", action="store_true")
)
