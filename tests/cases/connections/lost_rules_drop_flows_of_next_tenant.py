#!/usr/bin/env python3
"""The recorded rules of a deleted VM drop the permitted flows of another tenant's VM with the same id.

Trigger: a VM admits all UDP. Its agent crashes and loses its runtime directory, and the VM is deleted. After the agent's start,
another tenant creates a VM with that id on the host, with only an egress rule.
Expected (P6, docs/packets.md): the new VM's DNS queries are forwarded.
Got: `connection_revoked`, until 180 s after the agent's start.
--control: the new VM has another id. --reload: the VM is deleted after the agent's start, and the agent is then reloaded.
--inbound: the old VM has only an egress rule, and the new one only a UDP service.
"""

import shutil
import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS
from driver.probes import VERDICT_NAMES
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

RUNTIME_DIRECTORY = "/dev/shm/host-0"


def check_case():
    is_inbound, has_reload = "--inbound" in sys.argv, "--reload" in sys.argv
    old_rule = EGRESS_RULE if is_inbound else build_rule("all-udp", "1-65535")
    new_rule = build_rule("service", 5000) if is_inbound else EGRESS_RULE
    with Cluster(
        relay_count=0, host_count=1, lease_ms=2000, node_flags={"host-0": ["--runtime-directory", RUNTIME_DIRECTORY]}
    ) as cluster:
        cluster.create_vm("other", "host-0", [build_rule("service", 5000)])
        cluster.create_vm("vm", "host-0", [old_rule])
        cluster.wait_until_ready(timeout=40)
        cluster.stop_nodes("host-0")
        shutil.rmtree(RUNTIME_DIRECTORY)
        if not has_reload:
            cluster.call_api("DELETE", "/v1/vms/vm")
        cluster.start_nodes("host-0")
        require(wait_until(lambda: cluster.is_forwarded("host-0", "other", 5000), 20) is not None, "no gate opened")
        if has_reload:
            cluster.call_api("DELETE", "/v1/vms/vm")
            cluster.run_command("local", "restart", "--data-directory", cluster.get_data_directory("host-0"))
        vm = "new-vm" if IS_CONTROL else "vm"
        cluster.call_api("PUT", "/v1/policies/globex.main", {"rules": [new_rule]})
        cluster.call_api("PUT", f"/v1/vms/{vm}", {"tenant": "globex", "policies": ["globex.main"]})
        cluster.call_api("POST", f"/v1/vms/{vm}/place", {"host": "host-0"})
        flows = [(5000, INGRESS, port) if is_inbound else (port, EGRESS, 53) for port in range(40000, 40020)]
        verdicts = {VERDICT_NAMES[cluster.send_probe("host-0", vm, *flow)[0]] for flow in flows}
        return verdicts != {"forwarded"}, f"the verdicts of the new tenant's 20 permitted flows are {sorted(verdicts)}"


run_case(check_case)
