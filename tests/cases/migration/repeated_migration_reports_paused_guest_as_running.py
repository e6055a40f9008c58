"""`vm migrate` reports a guest as running that its owner has paused.

Trigger: QMP `stop` on another monitor during the copy. The command moves the VM, and is then repeated, as after a store outage.
Expected: both runs report the VM as paused.
Got: the repeat exits with 0 and prints "running on host-1", while the guest stays paused.
`--control` resumes the guest before the repeat.
"""

import time

from driver.errors import require
from driver.testbed import run_testbed_case


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    disk = testbed.create_counter_disk()
    source, target = testbed.start_slowly_copied_guests(disk)
    command = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    client = testbed.start_client(*command)
    source.wait_for_copy_start()
    source.execute_command("stop")
    time.sleep(0.5)
    source.set_copy_rate(1 << 30)
    require("paused on" in testbed.finish_client(client)[1], "the first run did not see the pause")
    if arguments.control:
        target.execute_command("cont")
    output, run_state = testbed.run_client(*command)[1], target.get_run_state()
    has_bug = "running on" in output and run_state != "running"
    return has_bug, f"the repeat printed {output!r}, and the target is {run_state}"


run_testbed_case(check_case)
