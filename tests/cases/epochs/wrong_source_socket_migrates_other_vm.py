#!/usr/bin/env python3
"""`vm migrate` accepts the QEMU of another VM as its source, if no migration has tagged that QEMU.

Trigger: `vm migrate web` whose `--source-qmp` is the socket of the VM `database`, which runs on the same host and has never
migrated. The target QEMU has the same devices as both.
Expected: a refusal that changes nothing.
Got: exit code 0. The memory of `database` moves to the target, and its source QEMU is quit. The gate of `web` moves to host-1,
while `web` still runs on host-0.
--control: `--source-qmp` is the socket of `web`.
"""

from driver.errors import require
from driver.testbed import run_testbed_case


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    testbed.create_vm("database", "host-0", mac="52:54:00:00:00:06", address="10.0.0.6")
    web_disk = testbed.create_counter_disk()
    web = testbed.start_counter_guest(web_disk, locking="off")
    database = testbed.start_counter_guest(testbed.create_counter_disk(), locking="off")
    target = testbed.start_counter_guest(web_disk, is_incoming=True, locking="off")
    source = web if arguments.control else database
    exit_code, _ = testbed.run_client(*testbed.get_migration_arguments("web", "host-0", "host-1", source, target))
    require(exit_code == 0 or not arguments.control, "the migration with the right socket failed")
    web_state, database_state = web.get_run_state(), database.get_run_state()
    is_gate_open = testbed.is_gate_open("host-0", "web")
    has_bug = database_state != "running" or (web_state == "running" and not is_gate_open)
    return has_bug, (
        f"exit code {exit_code}; on host-0, the QEMU of database is {database_state}, that of web is "
        f"{web_state}, and the gate of web is {'open' if is_gate_open else 'closed'}"
    )


run_testbed_case(check_case)
