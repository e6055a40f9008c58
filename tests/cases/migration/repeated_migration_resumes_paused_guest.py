"""A `vm migrate` that is repeated after the copy resumes a guest that its owner had paused.

Trigger: QMP `stop` on another monitor of the source during the copy. The command is killed, the copy ends, and the command
is repeated.
Expected: the repeat asks for `--run-state`, and with that the VM moves, and stays paused.
Got: the target runs.
`--unobserved` kills the command before the pause. `--control` resumes the guest before the kill, and expects it to run.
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
    if arguments.unobserved:
        client.kill()
        client.wait()
    for name, run_state in [("stop", "paused"), ("cont", "running")][: 2 if arguments.control else 1]:
        source.execute_command(name)
        time.sleep(1)
        require(source.get_run_state() == run_state, "the copy ended too early")
    client.kill()
    client.wait()
    source.set_copy_rate(1 << 30)
    wait_or_raise(lambda: source.get_run_state() == "postmigrate", "the copy has ended")
    if not testbed.is_run_state_required(command, source, target):
        return True, "the repeat chose a run state that it had not observed"
    expected_state = "running" if arguments.control else "paused"
    require(testbed.run_client(*command, "--run-state", expected_state)[0] == 0, "the repeat failed")
    run_state = target.get_run_state()
    return run_state != expected_state, f"the target was {run_state}"


run_testbed_case(check_case, add_arguments=lambda parser: parser.add_argument("--unobserved", action="store_true"))
