#!/usr/bin/env python3
"""After a released migration is aborted, a flood drops permitted outbound UDP flows, although no rule has ever changed.

Trigger: a VM admits UDP to port 5000 from 11.0.0.0/8 and 99.0.0.0/8, and may send anywhere. It has 3,000 flows, which need several
chunks, when it is released to host-1 and the migration is aborted. Its table of 4,096 then evicts about 1,000,000 inbound flows.
The guest sends from port 5000 to 200 peers in 50.0.0.0/8, which no rule version has admitted.
Expected (P6; README: only after a rule change or a detachment): all 200 are forwarded.
Got: some are dropped as `connection_revoked`.
--control: the VM has 100 flows, which fit one chunk.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.floods import FLOOD_PORT, send_random_flows
from driver.frames import EGRESS, INGRESS
from driver.probes import FORWARDED
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

FLOOD_COUNT = 1_000_000


def check_case():
    with Cluster(relay_count=0, node_flags={"host": ["--max-connections", "4096"]}) as cluster:
        rules = [{**build_rule(f"clients-{octet}", FLOOD_PORT), "source": f"{octet}.0.0.0/8"} for octet in (11, 99)]
        cluster.create_vm("vm", "host-0", [*rules, EGRESS_RULE])
        host, flow_count = "host-0", 100 if IS_CONTROL else 3000
        require(set(send_random_flows(host, INGRESS, [11], flow_count)) == {"forwarded"}, "no flow opened")
        body = {"epoch": cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]}
        require(cluster.call_agent(host, "POST", "/v1/vms/vm/release", body) == 200, "the release failed")
        require(
            wait_until(lambda: cluster.send_probe("host-1", "vm", 1, EGRESS)[0] == FORWARDED, 10) is not None,
            "no handoff",
        )
        cluster.call_api("POST", "/v1/vms/vm/migration/abort", body)
        cluster.wait_until_ready(timeout=40)
        require(set(send_random_flows(host, INGRESS, [11, 99], FLOOD_COUNT)) == {"forwarded"}, "the flood was dropped")
        verdicts = send_random_flows(host, EGRESS, [50], 200)
        return verdicts["forwarded"] < 200, f"the verdicts on 200 new outbound flows are {dict(verdicts)}"


run_case(check_case)
