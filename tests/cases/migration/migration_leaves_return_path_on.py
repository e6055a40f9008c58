"""After `vm migrate`, the guest's owner can no longer save the VM to a file with QMP's `migrate`.

The driver turns on QEMU's `return-path` capability and never turns it off. A capability outlives the migration, and a
file or a pipe has no return path.
Expected: `migrate file:...` on the target completes, as it does on a QEMU that the driver has not touched.
--exec: the destination is `exec:cat > FILE`.
--control: the script turns `return-path` off before it saves the VM.
"""

from driver.errors import require
from driver.testbed import run_testbed_case
from driver.waiting import poll_condition


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    disk = testbed.create_counter_disk()
    source, target = testbed.start_counter_guest(disk), testbed.start_counter_guest(disk, is_incoming=True)
    exit_code, _ = testbed.run_client(*testbed.get_migration_arguments("web", "host-0", "host-1", source, target))
    require(exit_code == 0, "the migration failed")
    if arguments.control:
        capabilities = [{"capability": "return-path", "state": False}]
        target.execute_command("migrate-set-capabilities", {"capabilities": capabilities})
    path = testbed.directory / "saved-state"
    target.execute_command("migrate", {"uri": f"exec:cat > {path}" if arguments.exec else f"file:{path}"})
    poll_condition(lambda: target.execute_command("query-migrate")["status"] in ("completed", "failed"), 20)
    outcome = target.execute_command("query-migrate")
    summary = f"the save is {outcome['status']} ({outcome.get('error-desc')}); the guest is {target.get_run_state()}"
    return outcome["status"] != "completed", summary


run_testbed_case(check_case, add_arguments=lambda parser: parser.add_argument("--exec", action="store_true"))
