"""A VM loses its connections if it is edited and also gets a new epoch while its agent is stopped.

Trigger: a migration is staged, and both agents are stopped. The VM's policies are changed, and the source's agent is started.
The control leaves out the change.
Expected (docs/promises.md: a connection survives a graceful restart of its agent): all connections are still tracked.
Got: all are lost. The agent cannot tell the edited VM from a new one with the same id.
"""

import signal

from driver.rules import EGRESS_RULE
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise
from driver.workloads import count_lost_connections, open_probe_connections

SOURCE, TARGET, PORTS = "host-0", "host-1", range(2000, 2020)


def check_case(testbed, arguments):
    cluster = testbed.cluster
    cluster.create_vm("web", SOURCE, [EGRESS_RULE])
    cluster.call_api("PUT", "/v1/policies/acme.empty", {"rules": []})
    open_probe_connections(cluster, SOURCE, "web", PORTS)
    cluster.call_api("POST", "/v1/vms/web/migration", {"target": TARGET})
    for host in (TARGET, SOURCE):
        testbed.stop_agent(host, signal.SIGTERM)
    if not arguments.control:
        cluster.call_api("PATCH", "/v1/vms/web", {"policies": ["acme.web", "acme.empty"]})
    testbed.start_agent(SOURCE)
    wait_or_raise(lambda: testbed.is_gate_open(SOURCE, "web"), "the gate has reopened")
    lost_count = count_lost_connections(cluster, SOURCE, "web", PORTS)
    return lost_count > 0, f"{lost_count} of {len(PORTS)} connections are lost"


run_testbed_case(check_case, needs_qemu=False)
