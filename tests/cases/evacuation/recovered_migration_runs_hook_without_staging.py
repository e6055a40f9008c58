#!/usr/bin/env python3
"""`host evacuate --hook` moves a VM to a host whose agent is down, without staging it there.

Trigger: a migration of `web` to host-1 is staged. The agent of host-1 stops, and that of host-0 restarts, so the VM
returns to host-0 and the migration stays undecided. host-0 is then evacuated; host-2 is live.
Expected (P2, P3, docs/api.md, docs/cli.md): the hook runs only for a target that has staged the VM's rules.
Got: the hook is told to move the VM to host-1, the cutover commits, and no host forwards.
--migrate: `vm migrate web --to host-1 --hook` instead of the evacuation.
--control: the agent of host-0 does not restart.
"""

import signal

from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise


def check_case(testbed, arguments):
    cluster = testbed.cluster
    testbed.create_vm("web", "host-0")
    cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})
    testbed.stop_agent("host-1", signal.SIGTERM)
    if not arguments.control:
        testbed.stop_agent("host-0", signal.SIGTERM)
        testbed.start_agent("host-0")
        wait_or_raise(lambda: testbed.get_vm("web")["recovered_migration_epoch"], "the source is recovered")
    wait_or_raise(lambda: testbed.is_gate_open("host-0", "web"), "the gate is open on host-0")
    wait_or_raise(lambda: cluster.call_api("GET", "/v1/hosts/host-0")["state"] == "live", "host-0 is live")
    target_file = testbed.directory / "hook-targets"
    target_file.touch()
    hook = testbed.write_program("hook", f'echo "$2" >> {target_file}')
    command = ("vm", "migrate", "web", "--to", "host-1") if arguments.migrate else ("host", "evacuate", "host-0")
    testbed.run_client(*command, "--hook", hook, "--timeout-ms", 3000)
    targets = target_file.read_text().split()
    open_hosts = [host for host in ("host-0", "host-2") if testbed.is_gate_open(host, "web")]
    has_bug = "host-1" in targets
    return has_bug, f"hook targets {targets}, open gates {open_hosts}"


run_testbed_case(
    check_case,
    needs_qemu=False,
    host_count=3,
    add_arguments=lambda parser: parser.add_argument("--migrate", action="store_true"),
)
