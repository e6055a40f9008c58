"""A disk error during the copy leaves a migration that `vm migrate` can neither continue nor roll back.

Trigger: the guest's disk (werror=stop) fails writes during the copy, so QEMU pauses the guest with `io-error`. The disk is
then repaired. The run state migrates with the VM, so the target, which has never run, also reports `io-error`.
Expected (docs/hypervisor.md): the command, its repeat or `--roll-back` decides the migration, and leaves one copy.
Got: all three exit with 1, because the target "may have run the VM". Both copies stay paused, and the migration stays open.
Control: no disk error.
"""

import resource
import time

from driver.qemu import wait_for_disk_write
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise


def limit_file_size(copy, byte_count):
    resource.prlimit(copy.process.pid, resource.RLIMIT_FSIZE, (byte_count, resource.RLIM_INFINITY))


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    disk = testbed.create_counter_disk()
    options = ["-m", "4", "-drive", f"file={disk},format=raw,werror=stop,throttling.iops-total=400"]
    source, target = testbed.start_qemu(options, False), testbed.start_qemu(options, True)
    wait_for_disk_write(disk)
    migration_arguments = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    source.set_copy_rate(64 << 10)
    command = testbed.start_client(*migration_arguments)
    source.wait_for_copy_start()
    if not arguments.control:
        limit_file_size(source, 1)
        wait_or_raise(lambda: source.get_run_state() == "io-error", "the source has stopped for the disk error")
        limit_file_size(source, resource.RLIM_INFINITY)
    source.set_copy_rate(1 << 30)
    exit_codes = [testbed.finish_client(command)[0]]
    for flags in ([], ["--roll-back"]):
        if testbed.get_vm("web").get("migration"):
            exit_codes.append(testbed.run_client(*migration_arguments, *flags)[0])
    time.sleep(0.5)
    states, is_open = [source.get_run_state(), target.get_run_state()], bool(testbed.get_vm("web").get("migration"))
    return is_open or states.count(
        "absent"
    ) != 1, f"exit codes {exit_codes}; source and target are {states}; the migration is open: {is_open}"


run_testbed_case(check_case)
