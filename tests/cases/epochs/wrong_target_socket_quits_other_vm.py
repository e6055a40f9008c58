"""`vm migrate` quits another VM's QEMU that `--target-qmp` names by mistake.

Trigger: `--target-qmp` is the socket of another VM. With `--state paused`, that VM arrived by an earlier migration, and its
owner has paused it. With `--state copying`, it runs, and an earlier, killed `vm migrate` is still copying it.
Expected (docs/hypervisor.md; the driver's "a migration needs ... a target started with `-incoming`"): a refusal that changes nothing.
Got: the driver starts no migration, "rolls back", and sends `quit` to the other VM, whose memory is lost.
Control: the other VM runs, and is not being copied.
"""

import time

from driver.errors import require
from driver.testbed import run_testbed_case


def add_arguments(parser):
    parser.add_argument("--state", choices=["paused", "copying"], default="paused")


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    testbed.create_vm("database", "host-0", mac="52:54:00:00:00:06", address="10.0.0.6")
    web = testbed.start_counter_guest(testbed.create_counter_disk())
    disk = testbed.create_counter_disk()
    first_copy, database = testbed.start_counter_guest(disk), testbed.start_counter_guest(disk, is_incoming=True)
    exit_code, _ = testbed.run_client(
        *testbed.get_migration_arguments("database", "host-0", "host-1", first_copy, database)
    )
    require(exit_code == 0, "the migration of the other VM failed")
    if not arguments.control and arguments.state == "paused":
        database.execute_command("stop")
    elif not arguments.control:
        next_copy = testbed.start_counter_guest(disk, is_incoming=True)
        database.set_copy_rate(16 << 10)
        command = testbed.start_client(
            *testbed.get_migration_arguments("database", "host-1", "host-0", database, next_copy)
        )
        database.wait_for_copy_start()
        command.kill()
        command.wait()
    expected_state = database.get_run_state()
    exit_code, _ = testbed.run_client(*testbed.get_migration_arguments("web", "host-0", "host-1", web, database))
    time.sleep(1)
    actual_state = database.get_run_state()
    return actual_state == "absent", f"exit code {exit_code}; the other VM was {expected_state}, and is {actual_state}"


run_testbed_case(check_case, add_arguments=add_arguments)
