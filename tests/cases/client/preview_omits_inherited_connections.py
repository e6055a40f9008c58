"""After a change of tenant, the new tenant's preview is complete and counts no cut connection, and the change then cuts them.

Trigger: a running VM with three TCP connections moves from `acme` to `globex`, whose policy allows them too. `globex` previews the
removal of that rule, and then removes it.
Expected (docs/api.md, Preview): `cut_connection_count` is "the tracked connections that pass now, and would not", and only with
`is_complete` false is it a lower bound. The tenant need not see the connections, but the answer must not claim to be exact.
Got: `cut_connection_count` 0 and `is_complete` true, so `policy apply --dry-run --connections` prints "would cut 0 connections"
and exits with 0. The removal cuts all three.
`--control` creates the VM for `globex`.
"""

from driver.addresses import VM_ADDRESS, VM_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import INGRESS
from driver.inspection import build_segment, open_connection
from driver.rules import build_rule

REMOTE_PORTS = range(40000, 40003)
RULES = [build_rule("database", 5432, protocol="tcp")]


def check_promise():
    with DevCluster(host_count=1, relay_count=0) as cluster:

        def count_passing_connections():
            segments = [build_segment(INGRESS, 5432, port) for port in REMOTE_PORTS]
            return cluster.get_verdicts("host-0", "db", segments).count("forwarded")

        token, reassignment = (
            cluster.create_token("bob", "tenant", "globex"),
            {"tenant": "globex", "policies": ["globex.db"]},
        )
        cluster.call_api("PUT", "/v1/policies/globex.db", {"rules": RULES})
        cluster.create_vm(
            "db", "host-0", RULES, mac=VM_MAC, addresses=[VM_ADDRESS], **(reassignment if IS_CONTROL else {})
        )
        for port in REMOTE_PORTS:
            open_connection(cluster, "host-0", "db", 5432, port)
        cluster.call_api("PATCH", "/v1/vms/db", reassignment)
        require(count_passing_connections() == len(REMOTE_PORTS), "the change of tenant cut a connection")
        patch = {"remove": ["database"]}
        preview = cluster.call_api("POST", "/v1/policies/globex.db/preview", patch, token=token)
        cluster.call_api("PATCH", "/v1/policies/globex.db", patch, token=token)
        cut_count = len(REMOTE_PORTS) - count_passing_connections()
        predicted_count, is_complete = preview["cut_connection_count"], preview["is_complete"]
        summary = f"the preview has cut_connection_count {predicted_count} and is_complete {is_complete}; {cut_count} were cut"
        return is_complete and predicted_count != cut_count, summary


run_case(check_promise)
