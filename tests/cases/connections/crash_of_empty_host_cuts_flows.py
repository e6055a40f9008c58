#!/usr/bin/env python3
"""A crash of an agent without VMs counts as the loss of its tables, so a rule edit cuts a new VM's permitted flows.

Trigger: the agent of an empty host is killed and started. A new VM is placed there, and its guest opens an outbound UDP
flow from a port that an ingress rule also admits. That ingress rule is removed.
Expected (P6): the flow continues, because the egress rule still permits it.
Got: `connection_revoked` in both directions.
The runtime directory is kept. --control: SIGTERM replaces SIGKILL.
--later-restart: the crash is older than the UDP timeout of 180 s, and a graceful restart precedes the placement.
"""

import signal
import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS
from driver.probes import FORWARDED, VERDICT_NAMES
from driver.rules import EGRESS_RULE, build_rule

VM_PORT = 5000


def check_case():
    with Cluster(relay_count=0, host_count=1) as cluster:

        def send_datagram(direction):
            return cluster.send_probe("host-0", "vm", VM_PORT, direction)[0]

        def restart_agent(signal_number):
            cluster.stop_nodes("host-0", signal_number=signal_number)
            cluster.start_nodes("host-0")
            cluster.wait_until_ready(timeout=40)

        restart_agent(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
        if "--later-restart" in sys.argv:
            time.sleep(185)
            restart_agent(signal.SIGTERM)
        cluster.create_vm("vm", "host-0", [build_rule("service", VM_PORT), EGRESS_RULE])
        require(send_datagram(EGRESS) == send_datagram(INGRESS) == FORWARDED, "the outbound flow did not open")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        verdicts = [VERDICT_NAMES[send_datagram(direction)] for direction in (EGRESS, INGRESS)]
        return set(verdicts) != {"forwarded"}, f"the outbound flow's egress and ingress verdicts are {verdicts}"


run_case(check_case)
