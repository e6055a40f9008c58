"""A repeated `policy rollback` without `--to` undoes a write that somebody else made between its two runs.

Trigger: the tenant's rollback commits, and exits with 6 because the VM's host is paused. The operator then revokes a rule
of that policy. The tenant repeats the command.
Expected: the repeat changes nothing, as it does without the operator's write.
Got: it exits with 0, and the revoked rule is in force again.
`--control` revokes the rule before the mistake.
"""

import signal

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

POLICY_PATH = "/v1/policies/acme.web"


def check_promise():
    with Cluster(relay_count=0, host_count=1, lease_ms=20000) as cluster:
        list_rule_ids = lambda: [rule["id"] for rule in cluster.call_api("GET", POLICY_PATH)["rules"]]
        revoke_rule = lambda: cluster.call_api("PATCH", POLICY_PATH, {"remove": ["revoked"]})
        cluster.create_vm("web", "host-0", [build_rule("service", 1000), build_rule("revoked", 1001)])
        operator_token, tenant_token = cluster.token, cluster.create_token("alice", "tenant", "acme")

        def run_rollback(*flags):
            cluster.token = tenant_token
            result = cluster.run_client("policy", "rollback", "acme.web", *flags, check=False)
            cluster.token = operator_token
            print(f"{result.stdout}{result.stderr}exit code {result.returncode}")
            return result.returncode

        if IS_CONTROL:
            revoke_rule()
        cluster.call_api("PATCH", POLICY_PATH, {"add": [build_rule("mistake", 22)]})
        cluster.signal_nodes(signal.SIGSTOP, "host-0")
        require(run_rollback("--timeout-ms", 3000) == 6, "the first rollback did not exit with 6")
        cluster.signal_nodes(signal.SIGCONT, "host-0")
        require(wait_until(lambda: "mistake" not in list_rule_ids(), 10) is not None, "the rollback did not commit")
        if not IS_CONTROL:
            revoke_rule()
        exit_code, rule_ids = run_rollback(), list_rule_ids()
        return rule_ids != ["service"], f"the repeat exited with {exit_code}, and the rules are {rule_ids}"


run_case(check_promise)
