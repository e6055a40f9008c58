"""Repeating a failed `vm migrate` after a later attempt has succeeded runs a second, stale copy of the VM.

Trigger: attempt 1 is killed during the copy and repeated while the target's QMP socket is unreachable. It rolls back,
fails, and leaves its target paused, as documented. Attempt 2, with a new QEMU on the same target host, succeeds. Then
attempt 1's command is repeated unchanged, as from a retry queue. The shared disk has no image locks, as on a network
block device. In the control, `--roll-back` ends attempt 1 while its target is reachable, which quits it.
Expected (docs/hypervisor.md: "after any interruption, run the same command again"; a stale copy never runs): the repeat
changes nothing, and one copy runs.
Got: exit 0 with "running on host-1". Both copies run on one disk, and each finds that its memory and the disk differ.
"""

import time

from driver.errors import require
from driver.processes import replace_option
from driver.proxies import start_unix_proxy
from driver.qemu import wait_for_disk_write
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    disk = testbed.create_counter_disk()
    source = testbed.start_counter_guest(disk, locking="off")
    first_target = testbed.start_counter_guest(disk, is_incoming=True, locking="off")
    qmp_proxy, qmp_path = start_unix_proxy(first_target.driver_socket)
    first_attempt = testbed.get_migration_arguments("web", "host-0", "host-1", source, first_target)
    first_attempt = replace_option(first_attempt, "--target-qmp", qmp_path)
    source.set_copy_rate(64 << 10)
    command = testbed.start_client(*first_attempt)
    source.wait_for_copy_start()
    command.kill()
    source.set_copy_rate(1 << 30)
    wait_or_raise(lambda: source.get_run_state() == "postmigrate", "the copy has ended")
    if not arguments.control:
        qmp_proxy.cut_connections()
    first_attempt += ["--run-state", "running"]
    testbed.run_client(*first_attempt, *(["--roll-back"] if arguments.control else []))
    wait_for_disk_write(disk)
    qmp_proxy.is_cut = False
    second_target = testbed.start_counter_guest(disk, is_incoming=True, locking="off")
    exit_code, _ = testbed.run_client(
        *testbed.get_migration_arguments("web", "host-0", "host-1", source, second_target)
    )
    require(exit_code == 0, "the second attempt failed")
    source.process.wait(30)
    time.sleep(1)
    exit_code, _ = testbed.run_client(*first_attempt)
    time.sleep(1)
    targets = (first_target, second_target)
    states, mismatches = [copy.get_run_state() for copy in targets], [copy.has_disk_mismatch() for copy in targets]
    result = (
        f"the repeat exited with {exit_code}; the two targets are {states}, and report disk mismatches: {mismatches}"
    )
    return states[0] == "running" or any(mismatches), result


run_testbed_case(check_case)
