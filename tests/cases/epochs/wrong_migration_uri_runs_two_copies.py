"""`vm migrate` resumes a source whose copy another QEMU has loaded and runs: two copies write to one disk.

Trigger: the target was started with `-incoming URI`. `--migration-uri` names another QEMU that waits with `-incoming`, such as
the target of an earlier plan for this VM. The disk is shared without locks, as in `repeated_command_runs_second_copy`.
Expected (docs/hypervisor.md): the source has sent everything and its own target has received nothing, so it stays paused.
Got: the driver rolls back, resumes the source, and says "the VM runs on its source". Both copies run.
`--control` gives the target's own URI.
"""

import time

from driver.errors import require
from driver.processes import replace_option
from driver.testbed import run_testbed_case

TARGET_URI, OTHER_URI = "tcp:127.0.0.1:15001", "tcp:127.0.0.1:15002"


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    disk = testbed.create_counter_disk()
    source = testbed.start_counter_guest(disk, locking="off")
    target, other = (testbed.start_counter_guest(disk, is_incoming=True, locking="off") for _ in range(2))
    for copy, uri in [(target, TARGET_URI), (other, OTHER_URI)]:
        copy.execute_command("migrate-incoming", {"uri": uri})
    command = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    uri = TARGET_URI if arguments.control else OTHER_URI
    exit_code, _ = testbed.run_client(*replace_option(command, "--migration-uri", uri))
    require(exit_code == 0 or not arguments.control, "the migration with the right URI failed")
    time.sleep(1)
    copies = {"source": source, "target": target, "other": other}
    running = [name for name, copy in copies.items() if copy.get_run_state() == "running"]
    mismatched = [name for name, copy in copies.items() if copy.has_disk_mismatch()]
    has_bug = len(running) > 1 or bool(mismatched)
    return has_bug, (
        f"exit code {exit_code}; running copies: {running}; copies whose memory and disk disagree: {mismatched}"
    )


run_testbed_case(check_case)
