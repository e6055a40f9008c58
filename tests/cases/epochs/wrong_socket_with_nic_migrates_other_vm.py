#!/usr/bin/env python3
"""`vm migrate` accepts the untagged QEMU of another VM that has a NIC.

Trigger: `vm migrate web` with a QEMU of the VM `database` as its source, and then as its target. They differ in their MAC
addresses, or have the same one and differ in their ports. All copies share one disk, so the disks identify none of them.
Expected: four refusals that change nothing, and then a migration with the right sockets.
--control: only the right sockets are used.
"""

from driver.addresses import GUEST_MAC
from driver.errors import require
from driver.testbed import run_testbed_case

OTHER_MAC = "52:54:00:00:00:06"


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    testbed.create_vm("database", "host-0", mac=OTHER_MAC, address="10.0.0.6")
    drive = f"file={testbed.create_counter_disk()},format=raw,file.locking=off,throttling.iops-total=400"

    def start_copy(backend_options, mac, is_incoming):
        device = f"virtio-net-pci,netdev=net,mac={mac},romfile="
        return testbed.start_qemu(["-m", "4", "-drive", drive, *backend_options, "-device", device], is_incoming)

    def migrate_vm(source, target):
        return testbed.run_client(*testbed.get_migration_arguments("web", "host-0", "host-1", source, target))

    sides = [("host-0", False), ("host-1", True)]
    copies = [start_copy(testbed.attach_tap_port(host, "web"), GUEST_MAC, flag) for host, flag in sides]
    for index, (host, is_incoming) in enumerate([] if arguments.control else sides):
        for backend_options, mac, expected_reason in [
            (["-netdev", "hubport,id=net,hubid=0"], OTHER_MAC, "has the MAC addresses"),
            (testbed.attach_tap_port(host, "database"), GUEST_MAC, "uses the port of VM database"),
        ]:
            other = start_copy(backend_options, mac, is_incoming)
            run_state = other.get_run_state()
            exit_code, output = migrate_vm(*copies[:index], other, *copies[index + 1 :])
            if not exit_code or other.get_run_state() != run_state or not testbed.is_gate_open("host-0", "web"):
                return True, f"exit code {exit_code}, and the QEMU of database is {other.get_run_state()}"
            require(expected_reason in output, "the command failed for another reason")
    require(migrate_vm(*copies)[0] == 0, "the migration with the right sockets failed")
    return False, "only the QEMU of web has migrated"


run_testbed_case(check_case)
