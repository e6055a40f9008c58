"""A graceful agent restart (SIGTERM and a start) loses tracked connections if the VM has a staged migration.

Trigger, by --case. No process crashes, and the store stays up.
  both     both agents are stopped and started, as by a fleet-wide `systemctl restart` (the default)
  source   only the source's agent is restarted, just after the VM has opened 20 more connections
  abort    the migration is aborted while the source's agent is stopped for 0.5 s
  cutover  the migration is cut over while the target's agent is stopped for 0.5 s
The control does the same restarts without a staged migration, or for `abort` and `cutover` the same call without the restart.
Expected (docs/promises.md: a connection survives live migrations and a graceful restart of its agent; docs/hypervisor.md:
"Kept if the gate reopens within 60 s"): all 120 connections are still tracked where the gate opens.
Got: all 120 are lost, and with `source` the newest 20.
"""

import concurrent.futures
import os
import signal
import time

from driver.processes import has_exited
from driver.rules import EGRESS_RULE
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise
from driver.workloads import count_lost_connections, open_probe_connections

SOURCE, TARGET = "host-0", "host-1"
OLD_PORTS, NEW_PORTS = range(2000, 2100), range(3000, 3020)


def check_case(testbed, arguments):
    cluster, is_decision = testbed.cluster, arguments.case in ("abort", "cutover")
    cluster.create_vm("web", SOURCE, [EGRESS_RULE])
    open_probe_connections(cluster, SOURCE, "web", OLD_PORTS)
    hosts = {"both": [SOURCE, TARGET], "cutover": [TARGET]}.get(arguments.case, [SOURCE])
    hosts = [] if arguments.control and is_decision else hosts
    process_ids = [testbed.run_local_command(host, "local", "status")["process_id"] for host in hosts]
    if is_decision or not arguments.control:
        epoch = cluster.call_api("POST", "/v1/vms/web/migration", {"target": TARGET})["epoch"]
    open_probe_connections(cluster, SOURCE, "web", NEW_PORTS)
    time.sleep(0 if arguments.case == "source" else 0.5)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGTERM)
    wait_or_raise(lambda: all(map(has_exited, process_ids)), "the agents have exited")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        if is_decision:
            decision = executor.submit(
                cluster.call_api, "POST", f"/v1/vms/web/migration/{arguments.case}", {"epoch": epoch}
            )
            time.sleep(0.5)
        for host in hosts:
            testbed.start_agent(host)
    if is_decision:
        decision.result()
    host = TARGET if arguments.case == "cutover" else SOURCE
    wait_or_raise(lambda: testbed.is_gate_open(host, "web"), f"the gate on {host} is open")
    time.sleep(2)
    lost_count = count_lost_connections(cluster, host, "web", [*OLD_PORTS, *NEW_PORTS])
    return lost_count > 0, f"{lost_count} of {len(OLD_PORTS) + len(NEW_PORTS)} connections are lost on {host}"


run_testbed_case(
    check_case,
    needs_qemu=False,
    add_arguments=lambda parser: parser.add_argument(
        "--case", choices=("both", "source", "abort", "cutover"), default="both"
    ),
)
