#!/usr/bin/env python3
"""If the first agent process after a reboot is replaced before it has a session, every VM of the host gets a gap.

Trigger: a host reboots, and its guests start anew. Its network is not up yet when the agent is restarted with SIGTERM, as by a package
    upgrade or configuration management at boot. Within the last 3 minutes, the tenant removed an ingress UDP rule.
Expected (docs/packets.md, Gaps: "an agent's restart with its saved table, and a reboot cause no gap"): the guest's DNS queries are forwarded.
Got: `connection_revoked` for each, until the gap ends.
--reload: the agent is reloaded.
--control: the first process gets the session.
"""

import signal
import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.gaps import INGRESS_UDP_RULE, list_query_violations, wait_for_gate
from driver.rebooting_cluster import RebootingCluster
from driver.rules import EGRESS_RULE
from driver.waiting import wait_until

HOST = "host-0"


def list_violations():
    with RebootingCluster(relay_count=2, witness_count=3, host_count=1) as cluster:
        cluster.create_vm("vm", HOST, [INGRESS_UDP_RULE, EGRESS_RULE])
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": [INGRESS_UDP_RULE["id"]]})
        time.sleep(3)
        cluster.power_off_host(HOST)
        cluster.isolate_nodes(HOST)
        cluster.start_nodes(HOST)
        require(wait_until(lambda: cluster.get_agent_status(HOST), 10) is not None, "the agent has not started")
        if "--reload" in sys.argv and not IS_CONTROL:
            cluster.run_command("local", "restart", "--data-directory", cluster.get_data_directory(HOST))
        elif not IS_CONTROL:
            cluster.stop_nodes(HOST, signal_number=signal.SIGTERM)
            cluster.start_nodes(HOST)
        cluster.block_links([])
        wait_for_gate(HOST, timeout=40)
        return list_query_violations(HOST, "vm", "after the reboot")


run_case(list_violations, has_bridge=True)
