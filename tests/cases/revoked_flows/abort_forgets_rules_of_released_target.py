"""After an abort with a late table, the source lacks the rule versions that the target forwarded under, so a revoked flow passes.

Trigger: the VM gets an ingress rule at any time after its placement. It is staged on host-1 and released, and the link between
the hosts fails. A peer opens a flow on host-1, the rule is removed with 200, and the migration is aborted. The guest replies.
Expected (Connections; docs/packets.md, A late table): host-0 drops the reply and the peer's packets.
Got: it forwards both.
`--control` creates the VM with the rule. `--remove-after-abort` removes the rule after the abort.
"""

import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED, VERDICT_NAMES
from driver.rules import EGRESS_RULE, build_rule

VM_PORT = 5000


def check_case():
    with Cluster(relay_count=0, host_count=2) as cluster:
        send_reply = lambda host: cluster.send_probe(host, "vm", VM_PORT, EGRESS)[0]
        remove_rule = lambda: cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        rule = build_rule("service", VM_PORT)
        cluster.create_vm("vm", "host-0", [EGRESS_RULE] + [rule] * IS_CONTROL)
        if not IS_CONTROL:
            cluster.call_api("PATCH", "/v1/policies/acme.vm", {"add": [rule]})
        epoch = {"epoch": cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]}
        require(cluster.call_agent("host-0", "POST", "/v1/vms/vm/release", epoch) == 200, "the release failed")
        require(cluster.call_agent("host-1", "GET", "/v1/vms/vm/open") == 200, "host-1 did not open its gate")
        cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        require(cluster.is_forwarded("host-1", "vm", VM_PORT), "host-1 dropped the request")
        require(send_reply("host-1") == FORWARDED, "host-1 dropped the reply")
        if "--remove-after-abort" not in sys.argv:
            remove_rule()
        cluster.call_api("POST", "/v1/vms/vm/migration/abort", epoch)
        require(cluster.call_agent("host-0", "GET", "/v1/vms/vm/open") == 200, "host-0 did not open its gate")
        if "--remove-after-abort" in sys.argv:
            remove_rule()
        verdict = VERDICT_NAMES[send_reply("host-0")]
        seconds = cluster.measure_forwarding("host-0", "vm", VM_PORT, 3)
        return (
            seconds > 0,
            f"the guest's reply is {verdict}; host-0 forwarded the revoked flow for {seconds:.1f} s of 3 s",
        )


run_case(check_case)
