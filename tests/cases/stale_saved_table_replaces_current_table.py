#!/usr/bin/env python3
"""After a rollback to release 0.2, the next upgrade restores the tables from before the rollback, not the current ones.

Trigger: the agent is stopped, and release 0.2 is started. The VM opens connections. That agent is stopped, and this
release is started. Needs $EPOCHWALL_PREVIOUS_BINARY.
Expected (B9, E17): the connections that release 0.2 saved are restored.
Got: all of them are lost, and those from before the rollback return.
--control: the rollback is a takeover, which saves no table.
"""

import os
import signal

from migration_driver import count_lost_connections, has_exited, open_probe_connections, run_script, wait_until
from packet_driver import EGRESS_RULE

OLD_PORTS, CURRENT_PORTS = range(2000, 2010), range(3000, 3010)


def replace_agent(testbed, variable, is_takeover=False):
    process_id = testbed.signal_agent("host-0", 0 if is_takeover else signal.SIGTERM)
    if not is_takeover:
        wait_until(lambda: has_exited(process_id), "the agent has exited")
    command = [os.environ[variable], *testbed.cluster.nodes["host-0"]["command"][1:], *["--take-over"] * is_takeover]
    with (testbed.directory / "host-0-restarted.log").open("ab") as log:
        testbed.start_process(command, stdout=log, stderr=log)
    wait_until(lambda: has_exited(process_id) and testbed.is_agent_answering("host-0"), "the next agent answers")
    wait_until(lambda: testbed.is_gate_open("host-0", "web"), "the gate is open")


def run_case(testbed, arguments):
    cluster = testbed.cluster
    cluster.create_vm("web", "host-0", [EGRESS_RULE])
    open_probe_connections(cluster, "host-0", "web", OLD_PORTS)
    replace_agent(testbed, "EPOCHWALL_PREVIOUS_BINARY", is_takeover=arguments.control)
    open_probe_connections(cluster, "host-0", "web", CURRENT_PORTS)
    old_before = count_lost_connections(cluster, "host-0", "web", OLD_PORTS)
    replace_agent(testbed, "EPOCHWALL_BINARY")
    old_after, lost_count = (
        count_lost_connections(cluster, "host-0", "web", ports) for ports in (OLD_PORTS, CURRENT_PORTS)
    )
    result = f"{lost_count} of 10 current connections are lost, and {old_before - old_after} old ones have returned"
    return lost_count > 0, f"{'BUG' if lost_count else 'OK'}: {result}"


run_script(run_case, __doc__, needs_qemu=False)
