"""A repeated `vm migrate` leaves a guest paused that its owner had resumed.

Trigger: the owner pauses the guest during the copy (QMP `stop`). The command is killed, the owner resumes the guest (`cont`),
and the copy ends with a running guest. The command is repeated.
Expected (E13): the VM runs on its target.
Got: exit code 0, and the target stays paused.
`--control` resumes the guest before the kill. `--roll-back` repeats with that flag, and expects the source to run.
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
    source.execute_command("stop")
    time.sleep(1)
    if not arguments.control:
        client.kill()
        client.wait()
    source.execute_command("cont")
    time.sleep(1)
    driver.require_condition(source.get_run_state() == "running", "the copy ended too early")
    client.kill()
    client.wait()
    source.set_copy_rate(1 << 30)
    driver.wait_until(lambda: source.get_run_state() == "postmigrate", "the copy has ended")
    result = testbed.finish_client(testbed.start_client(*command, *["--roll-back"] * arguments.roll_back))
    driver.require_condition(result[0] == 0, f"the repeat failed: {result}")
    run_state = (source if arguments.roll_back else target).get_run_state()
    return run_state != "running", f"the guest's run state was {run_state} after the repeat: {result}"


driver.run_script(
    run_case, __doc__, add_arguments=lambda parser: parser.add_argument("--roll-back", action="store_true")
)
