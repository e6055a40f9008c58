"""`vm migrate --to` without a hook or QEMU takes the gate from a guest that still runs on its source, and exits with 0.

Trigger: the VM has a port on its source. `--prepared` stages the migration first.
Expected: exit code 4, and the guest keeps its network. With `--firewall-only`, the gate moves, and a repeat succeeds.
`--control` detaches the port, and expects the gate to move without that option.
"""

from driver.errors import require
from driver.guests import start_echo_guest
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case


def check_case(testbed, arguments):
    address = start_echo_guest(testbed, "web", "host-0")
    command = ("vm", "migrate", "web", "--to", "host-1")
    if arguments.prepared:
        require(testbed.run_client(*command, "--prepare")[0] == 0, "the staging failed")
    if arguments.control:
        testbed.run_local_command("host-0", "port", "detach", "web")
    else:
        epoch = testbed.get_vm("web")["latest_epoch"]
        exit_code, output = testbed.run_client(*command)
        is_unchanged = testbed.get_vm("web")["latest_epoch"] == epoch and is_guest_reachable(3, address)
        if exit_code != 4 or "--firewall-only" not in output or not is_unchanged:
            return True, f"exit code {exit_code}; the guest keeps its epoch and its network: {is_unchanged}"
    exit_codes = [testbed.run_client(*command, *["--firewall-only"] * (not arguments.control))[0]]
    exit_codes.append(testbed.run_client(*command)[0])
    is_moved = testbed.is_gate_open("host-1", "web")
    return exit_codes != [0, 0] or not is_moved, f"exit codes {exit_codes}; the gate has moved: {is_moved}"


run_testbed_case(
    check_case, needs_qemu=False, add_arguments=lambda parser: parser.add_argument("--prepared", action="store_true")
)
