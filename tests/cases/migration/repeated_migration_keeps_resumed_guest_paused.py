"""A repeated `vm migrate` leaves a guest paused that its owner had resumed.

Trigger: the owner pauses the guest during the copy (QMP `stop`). The command is killed, the owner resumes the guest (`cont`),
and the copy ends with a running guest. The command is repeated.
Expected (docs/hypervisor.md): the repeat asks for `--run-state`, and with that the VM runs on its target.
Got: exit code 0, and the target stays paused.
`--control` resumes the guest before the kill. `--roll-back` repeats with that flag, and expects the source to run.
"""

import time

from driver.errors import require
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    disk = testbed.create_counter_disk()
    source, target = testbed.start_slowly_copied_guests(disk)
    command = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    client = testbed.start_client(*command)
    source.wait_for_copy_start()
    source.execute_command("stop")
    time.sleep(1)
    if not arguments.control:
        client.kill()
        client.wait()
    source.execute_command("cont")
    time.sleep(1)
    require(source.get_run_state() == "running", "the copy ended too early")
    client.kill()
    client.wait()
    source.set_copy_rate(1 << 30)
    wait_or_raise(lambda: source.get_run_state() == "postmigrate", "the copy has ended")
    command += ["--roll-back"] * arguments.roll_back
    if not testbed.is_run_state_required(command, source, target):
        return True, "the repeat chose a run state that it had not observed"
    result = testbed.run_client(*command, "--run-state", "running")
    require(result[0] == 0, f"the repeat failed: {result}")
    run_state = (source if arguments.roll_back else target).get_run_state()
    return run_state != "running", f"the guest's run state was {run_state} after the repeat: {result}"


run_testbed_case(check_case, add_arguments=lambda parser: parser.add_argument("--roll-back", action="store_true"))
