"""A rule's hits start again when its policy is attached anew, while `since_unix_time_ms` stays, so a rule in use looks unused.

Trigger: the rule `ssh` decides five connections. The tenant detaches its policy, one packet arrives, and the tenant attaches it again.
Expected (docs/api.md, Connections and rule hits): `/rule-hits` has "each current rule that has decided a new connection ... since
`since_unix_time_ms`". The counts start again only on each host, with each agent process, and for each tenant.
Got: an empty list with the earlier `since_unix_time_ms`. The five connections still pass by that rule.
`--priority` changes only the rule's priority in place of the detachment.
`--control` leaves out the change.
"""

import sys

from driver.addresses import VM_ADDRESS, VM_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import INGRESS, SYN
from driver.inspection import build_segment, open_connection
from driver.rules import build_rule

REMOTE_PORTS = range(40000, 40005)
RULE = build_rule("ssh", 22, protocol="tcp")


def check_promise():
    with DevCluster(host_count=1, relay_count=0) as cluster:
        token = cluster.create_token("alice", "tenant", "acme")
        call_as_tenant = lambda *request: cluster.call_api(*request, token=token)

        def read_hits():
            page = call_as_tenant("GET", "/v1/vms/web/rule-hits")
            return page["since_unix_time_ms"], sum(item["hits"] for item in page["items"] if item["rule"] == "ssh")

        cluster.create_vm("web", "host-0", [RULE], mac=VM_MAC, addresses=[VM_ADDRESS])
        for port in REMOTE_PORTS:
            open_connection(cluster, "host-0", "web", 22, port)
        first_start, first_count = read_hits()
        require(first_count == len(REMOTE_PORTS), f"the rule has {first_count} hits")
        if "--priority" in sys.argv and not IS_CONTROL:
            call_as_tenant("PUT", "/v1/policies/acme.web", {"rules": [{**RULE, "priority": 20}]})
        elif not IS_CONTROL:
            call_as_tenant("PATCH", "/v1/vms/web", {"policies": []})
            cluster.get_verdict("host-0", "web", *build_segment(INGRESS, 80, 50000, SYN))
            call_as_tenant("PATCH", "/v1/vms/web", {"policies": ["acme.web"]})
        verdicts = cluster.get_verdicts("host-0", "web", [build_segment(INGRESS, 22, port) for port in REMOTE_PORTS])
        require(set(verdicts) == {"forwarded"}, f"the connections got {verdicts}")
        start, count = read_hits()
        summary = f"the rule had {first_count} hits since {first_start}, and has {count} since {start}"
        return start == first_start and count < first_count, summary


run_case(check_promise)
