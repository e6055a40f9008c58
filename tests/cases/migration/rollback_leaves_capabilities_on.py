"""A source keeps the migration capabilities that `vm migrate` has enabled, after the VM has returned to it.

Trigger: SIGINT during the copy. `--kill` kills the command instead, and repeats it with `--roll-back` after the copy.
Expected: the source has the capabilities and parameters that its owner has set, of which `events` is one.
Got: `return-path` stays on, so the owner cannot save the VM to a file.
"""

import signal

from driver.errors import require
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    disk = testbed.create_counter_disk()
    source, target = testbed.start_slowly_copied_guests(disk)
    source.execute_command("migrate-set-capabilities", {"capabilities": [{"capability": "events", "state": True}]})
    read_settings = lambda: [source.execute_command(f"query-migrate-{name}") for name in ("capabilities", "parameters")]
    expected_settings = read_settings()
    command = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    client = testbed.start_client(*command)
    source.wait_for_copy_start()
    client.send_signal(signal.SIGKILL if arguments.kill else signal.SIGINT)
    testbed.finish_client(client)
    if arguments.kill:
        wait_or_raise(lambda: source.get_run_state() == "postmigrate", "the copy has ended", 120)
        testbed.run_client(*command, "--roll-back", "--run-state", "running")
    require(source.get_run_state() == "running", "the VM does not run on its source")
    is_unchanged = read_settings() == expected_settings
    return not is_unchanged, f"the source's capabilities and parameters are unchanged: {is_unchanged}"


run_testbed_case(check_case, add_arguments=lambda parser: parser.add_argument("--kill", action="store_true"))
