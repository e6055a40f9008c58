"""`vm migrate` accepts a target whose port refers to a TAP that no longer exists, and the VM ends without a network.

Trigger: QEMU creates and owns its TAP (-netdev tap,ifname=..., no persistent device). The VM migrates from host-0 to
host-1, which ends the source QEMU and deletes its TAP. It then migrates back to a new QEMU on host-0, with a new TAP of
the same name, and `port attach` is not repeated. The control repeats `port attach`.
Expected (docs/hypervisor.md: "`vm migrate` refuses a target that lacks a port"): the command refuses and the guest keeps
answering on host-1, or the command succeeds and the guest answers on host-0.
Got: `port list` on host-0 shows the dead port with no disconnection, the command exits with 0, and the guest never answers.
"""

from driver.errors import require
from driver.namespaces import run_shell
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case


def start_copy(testbed, tap, is_incoming):
    copy = testbed.start_linux_guest(["-netdev", f"tap,id=net,ifname={tap},script=no,downscript=no"], is_incoming)
    run_shell(f"ip link set {tap} up")
    copy.set_copy_rate(1 << 30)
    return copy


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    sides = {host: ["--tap", f"tap-{host}", "--uplink", testbed.create_uplink()] for host in ("host-0", "host-1")}
    first_copy = start_copy(testbed, "tap-host-0", False)
    testbed.run_local_command("host-0", "port", "attach", "web", *sides["host-0"])
    second_copy = start_copy(testbed, "tap-host-1", True)
    testbed.run_local_command("host-1", "port", "attach", "web", *sides["host-1"])
    exit_code, _ = testbed.run_client(
        *testbed.get_migration_arguments("web", "host-0", "host-1", first_copy, second_copy)
    )
    require(exit_code == 0 and is_guest_reachable(), "the first migration failed")
    first_copy.process.wait(30)
    third_copy = start_copy(testbed, "tap-host-0", True)
    if arguments.control:
        testbed.run_local_command("host-0", "port", "attach", "web", *sides["host-0"])
    print("  port list on host-0:", testbed.run_local_command("host-0", "port", "list"))
    exit_code, _ = testbed.run_client(
        *testbed.get_migration_arguments("web", "host-1", "host-0", second_copy, third_copy)
    )
    is_reachable = is_guest_reachable()
    return (
        not is_reachable,
        f"the migration back exited with {exit_code}, and the guest {'answers' if is_reachable else 'did not answer for 10 s'}",
    )


run_testbed_case(check_case)
