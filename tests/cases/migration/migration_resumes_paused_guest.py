"""`vm migrate` resumes a guest that its owner paused during the copy.

Trigger: QMP `stop` on another monitor of the source, while the copy runs.
Expected: the VM moves, and stays paused until its owner resumes it, as without the driver.
Got: the target runs.
`--control` resumes the guest again before the copy ends, and expects the target to run.
`--stop-command` keeps the command stopped by SIGSTOP from before the pause until the copy has ended.
"""

import signal
import time

from driver.errors import require
from driver.qemu import wait_for_disk_write
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    disk = testbed.create_counter_disk()
    source, target = testbed.start_slowly_copied_guests(disk)
    client = testbed.start_client(*testbed.get_migration_arguments("web", "host-0", "host-1", source, target))
    source.wait_for_copy_start()
    if arguments.stop_command:
        client.send_signal(signal.SIGSTOP)
    for command, run_state in [("stop", "paused"), ("cont", "running")][: 2 if arguments.control else 1]:
        source.execute_command(command)
        time.sleep(0.5)
        require(source.get_run_state() == run_state, "the copy ended too early")
    source.set_copy_rate(1 << 30)
    if arguments.stop_command:
        wait_or_raise(lambda: source.get_run_state() == "postmigrate", "the copy has ended")
        client.send_signal(signal.SIGCONT)
    require(testbed.finish_client(client)[0] == 0, "the migration failed")
    run_state = target.get_run_state()
    target.execute_command("cont")
    wait_for_disk_write(disk)
    has_bug = run_state != ("running" if arguments.control else "paused") or target.has_disk_mismatch()
    return has_bug, f"the target was {run_state}"


run_testbed_case(check_case, add_arguments=lambda parser: parser.add_argument("--stop-command", action="store_true"))
