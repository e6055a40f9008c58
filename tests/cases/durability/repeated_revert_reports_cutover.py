"""After a successful `reverts_cutover`, requests with a new key say that the cutover stands.

Trigger: a migration is cut over and reverted. A caller that has lost its key repeats the revert, or repeats the cutover with
`wait=false` and waits on `/v1/changes`.
Expected (docs/api.md: "A cutover or abort with a new key succeeds only while its gate is open"): the revert succeeds, and the
cutover does not.
Got: the revert gets a final 409 "already ended with a cutover", and the cutover gets 202 and then `enforced`.
`--control` aborts instead of the cutover and its revert.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule

PATH = "/v1/vms/web/migration"


def check_promise():
    with Cluster(
        store_count=1, relay_count=0, host_count=2, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        body = {"epoch": cluster.call_api("POST", PATH, {"target": "host-1"})["epoch"]}
        if not IS_CONTROL:
            cluster.call_api("POST", f"{PATH}/cutover", body)
        cluster.call_api("POST", f"{PATH}/abort", {**body, "reverts_cutover": True})
        revert_status, revert = cluster.send_request("POST", f"{PATH}/abort", {**body, "reverts_cutover": True})
        cutover_status, cutover = cluster.send_request("POST", f"{PATH}/cutover?wait=false", body)
        if cutover_status == 202:
            cutover_status, cutover = cluster.send_request("GET", f"/v1/changes/{cutover['revision']}")
        hosts = [host for host in cluster.hosts if cluster.is_forwarded(host, "web", 1000)]
        require(hosts == ["host-0"], f"the forwarding hosts are {hosts}")
        summary = (
            f"host-0 forwards; the revert gets {revert_status}: {revert}; the cutover gets {cutover_status}: {cutover}"
        )
        return revert_status != 200 or cutover_status == 200, summary


run_case(check_promise)
