"""An interrupted `host evacuate` cannot be repeated, and a VM that its hook has moved stays without a network.

Trigger: `host evacuate --hook` gets one signal while its hooks run. With --signal TERM (the default) only the command
gets it, so each hook finishes and its VM now runs on the target. With --signal INT the command and each hook's
process group get it. The operator then runs the same command again, three times. The control sends no signal.
Expected (docs/cli.md: "Run it again to retry the VMs that failed"): a repeat empties the host, and leaves no migration open.
Got: every repeat fails for each of these VMs with 409 migration-in-progress, and says "run the command again to retry".
The migrations stay staged, so no gate opens on the targets to which the hooks have moved the VMs.
"""

import os
import signal

from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise

VMS = [f"vm-{index}" for index in range(3)]


def check_case(testbed, arguments):
    for index, vm in enumerate(VMS):
        testbed.create_vm(vm, "host-0", mac=f"02:00:00:00:01:0{index}", address=f"10.0.1.{index + 1}")
    directory = testbed.directory
    hook = testbed.write_program(
        "hook", f"cd {directory}; echo $$ >$1.pid; touch $1.started; sleep 2; echo $2 >$1.moved"
    )
    evacuation = ["host", "evacuate", "host-0", "--hook", hook]
    process = testbed.start_client(*evacuation, start_new_session=True)
    wait_or_raise(lambda: all((directory / f"{vm}.started").exists() for vm in VMS), "every hook runs")
    if not arguments.control:
        hook_groups = {os.getpgid(int((directory / f"{vm}.pid").read_text())) for vm in VMS}
        os.kill(process.pid, signal.Signals[f"SIG{arguments.signal}"])
        if arguments.signal == "INT":
            for group_id in hook_groups:
                os.killpg(group_id, signal.SIGINT)
    testbed.finish_client(process)
    exit_codes = [testbed.run_client(*evacuation)[0] for _ in range(3)]
    open_migrations = [vm for vm in VMS if testbed.get_vm(vm)["migration"]]
    moved_vms = [vm for vm in VMS if (directory / f"{vm}.moved").exists()]
    closed_vms = [
        vm for vm in moved_vms if not testbed.is_gate_open((directory / f"{vm}.moved").read_text().strip(), vm)
    ]
    result = (
        f"the repeats exited with {exit_codes}; {len(open_migrations)} of {len(VMS)} migrations are still open, and "
        f"{len(closed_vms)} of the {len(moved_vms)} VMs that a hook has moved have no open gate on their target"
    )
    return exit_codes[-1] != 0 or bool(open_migrations or closed_vms), result


run_testbed_case(
    check_case,
    needs_qemu=False,
    add_arguments=lambda parser: parser.add_argument("--signal", choices=("TERM", "INT"), default="TERM"),
)
