"""`vm migrate` resumes a guest that has shut down during the copy.

Trigger: QEMU keeps its process after a shutdown, as with `-no-shutdown`, and the guest reaches the run state `shutdown` during
the copy. The script gets there with `-action reboot=shutdown,shutdown=pause` and `system_reset`.
Expected: the guest stays stopped, as one does that its owner has paused. QEMU itself refuses `cont` in that state.
Got: the driver rolls back, sends `cont` to the source, and reports that the VM runs. The guest answers on the network again.
`--control` stops the guest with `stop`.
"""

from driver.errors import require
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise

ACTION_OPTIONS = ["-action", "reboot=shutdown,shutdown=pause"]


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_tap_port("host-0", "web") + ACTION_OPTIONS)
    target = testbed.start_linux_guest(testbed.attach_tap_port("host-1", "web") + ACTION_OPTIONS, is_incoming=True)
    source.set_copy_rate(1 << 20)
    client = testbed.start_client(*testbed.get_migration_arguments("web", "host-0", "host-1", source, target))
    source.wait_for_copy_start()
    source.execute_command("stop" if arguments.control else "system_reset")
    expected_state = "paused" if arguments.control else "shutdown"
    wait_or_raise(lambda: source.get_run_state() == expected_state, f"the source is {expected_state}")
    require(not is_guest_reachable(1), "the stopped guest answers")
    source.set_copy_rate(1 << 30)
    exit_code, _ = testbed.finish_client(client)
    run_states = [source.get_run_state(), target.get_run_state()]
    has_bug = "running" in run_states
    return has_bug, (
        f"exit code {exit_code}; the source and target QEMU are {run_states}; "
        f"the guest answers: {is_guest_reachable(2)}"
    )


run_testbed_case(check_case)
