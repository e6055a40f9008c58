"""A stale port of a removed NIC on the target passes the check before the copy, and rolls the migration back after it.

Trigger: a VM with the NIC `storage` has left host-1, whose QEMU took its TAP along. The NIC is then removed, and detached on
the VM's present host as docs/hypervisor.md says. The VM is migrated back to host-1.
Expected (docs/hypervisor.md): a migration, or a refusal that changes nothing.
Got: the whole VM is copied and paused, the target QEMU is quit, and the command exits with 1.
`--control` also detaches the stale port on host-1.
"""

from driver.namespaces import run_shell
from driver.testbed import run_testbed_case


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-1")
    testbed.run_client(
        "vm", "update", "web", "--nic", "storage", "--mac", "52:54:00:00:01:05", "--addresses", "10.1.0.5"
    )
    run_shell("ip tuntap add storage0 mode tap vnet_hdr; ip link set storage0 up")
    attachment = ["port", "attach", "web", "--nic", "storage", "--tap", "storage0", "--uplink", testbed.create_uplink()]
    testbed.run_local_command("host-1", *attachment)
    testbed.cluster.migrate_vm("web", "host-0")
    run_shell("ip link delete storage0")
    testbed.run_client("vm", "update", "web", "--remove-nics", "storage")
    if arguments.control:
        testbed.run_local_command("host-1", "port", "detach", "web", "--nic", "storage")
    source = testbed.start_linux_guest(testbed.attach_tap_port("host-0", "web"))
    target = testbed.start_linux_guest(testbed.attach_tap_port("host-1", "web"), is_incoming=True)
    exit_code, output = testbed.run_client(*testbed.get_migration_arguments("web", "host-0", "host-1", source, target))
    has_bug = exit_code != 0 and "nothing was changed" not in output
    return has_bug, (
        f"exit code {exit_code}; the source QEMU is {source.get_run_state()}, and the "
        f"target QEMU is {target.get_run_state()}"
    )


run_testbed_case(check_case)
