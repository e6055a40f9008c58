"""A `vm migrate` that is repeated after the copy resumes a guest that its owner had paused.

Trigger: QMP `stop` on another monitor of the source during the copy. The command is killed, the copy ends, and the command
is repeated.
Expected: the VM moves, and stays paused.
Got: the target runs.
`--unobserved` kills the command before the pause. `--control` resumes the guest before the kill, and expects it to run.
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
    command = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    client = testbed.start_client(*command)
    source.wait_for_copy_start()
    if arguments.unobserved:
        client.kill()
        client.wait()
    for name, run_state in [("stop", "paused"), ("cont", "running")][: 2 if arguments.control else 1]:
        source.execute_command(name)
        time.sleep(1)
        driver.require_condition(source.get_run_state() == run_state, "the copy ended too early")
    client.kill()
    client.wait()
    source.set_copy_rate(1 << 30)
    driver.wait_until(lambda: source.get_run_state() == "postmigrate", "the copy has ended")
    driver.require_condition(testbed.finish_client(testbed.start_client(*command))[0] == 0, "the repeat failed")
    run_state = target.get_run_state()
    return run_state != ("running" if arguments.control else "paused"), f"the target was {run_state}"


driver.run_script(
    run_case, __doc__, add_arguments=lambda parser: parser.add_argument("--unobserved", action="store_true")
)
