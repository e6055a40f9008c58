"""`vm migrate` resumes a guest that its owner paused during the copy.

Trigger: QMP `stop` on another monitor of the source, while the copy runs.
Expected: the VM moves, and stays paused until its owner resumes it, as without the driver.
Got: the target runs.
`--control` resumes the guest again before the copy ends, and expects the target to run.
"""

import time

import migration_driver as driver


def run_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    disk = testbed.create_counter_disk()
    # QEMU sends at least 1.3 MB/s, and 9 bytes for each unused page. So this copy takes 7 s.
    options = ["-m", "4096", "-drive", f"file={disk},format=raw,throttling.iops-total=400"]
    source, target = testbed.start_qemu(options, is_incoming=False), testbed.start_qemu(options, is_incoming=True)
    driver.wait_for_disk_write(disk)
    source.set_copy_rate(64 << 10)
    client = testbed.start_client(*testbed.get_migration_arguments("web", "host-0", "host-1", source, target))
    source.wait_for_copy_start()
    for command, run_state in [("stop", "paused"), ("cont", "running")][: 2 if arguments.control else 1]:
        source.execute_command(command)
        time.sleep(0.5)
        driver.require_condition(source.get_run_state() == run_state, "the copy ended too early")
    source.set_copy_rate(1 << 30)
    driver.require_condition(testbed.finish_client(client)[0] == 0, "the migration failed")
    run_state = target.get_run_state()
    target.execute_command("cont")
    driver.wait_for_disk_write(disk)
    has_bug = run_state != ("running" if arguments.control else "paused") or target.has_disk_mismatch()
    return has_bug, f"{'BUG' if has_bug else 'OK'}: the target was {run_state}"


driver.run_script(run_case, __doc__)
