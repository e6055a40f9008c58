"""`vm migrate` with a `--to` that names the VM's present host moves the gate away from the running VM.

Trigger: after a migration from host-0 to host-1, the operator reuses the command line for the way back, and changes only
the QMP sockets and the URI. `--to` and the two agent sockets are stale. The control gives all arguments correctly.
Expected: the command refuses with "nothing was changed", as it does for other arguments that do not fit, and the guest
keeps answering on host-1.
Got: the driver takes the states for an interrupted migration and rolls it back without checking the hosts. It places the
VM on host-0, where it does not run, and prints "the VM runs on its source". The guest has no network.
"""

from driver.errors import require
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    network_options = {host: testbed.attach_tap_port(host, "web") for host in ("host-0", "host-1")}
    first_copy = testbed.start_linux_guest(network_options["host-0"])
    second_copy = testbed.start_linux_guest(network_options["host-1"], is_incoming=True)
    exit_code, _ = testbed.run_client(
        *testbed.get_migration_arguments("web", "host-0", "host-1", first_copy, second_copy)
    )
    require(exit_code == 0 and is_guest_reachable(), "the first migration failed")
    first_copy.process.wait(30)
    third_copy = testbed.start_linux_guest(network_options["host-0"], is_incoming=True)
    hosts = ("host-1", "host-0") if arguments.control else ("host-0", "host-1")
    exit_code, _ = testbed.run_client(*testbed.get_migration_arguments("web", *hosts, second_copy, third_copy))
    is_reachable = is_guest_reachable()
    result = (
        f"the second command exited with {exit_code}; the QEMU on host-1 is {second_copy.get_run_state()}, the store places the VM on "
        f"{testbed.get_vm('web')['host']}, and the guest {'answers' if is_reachable else 'did not answer for 10 s'}"
    )
    return not is_reachable, result


run_testbed_case(check_case)
