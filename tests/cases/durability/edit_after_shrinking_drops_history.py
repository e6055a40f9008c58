#!/usr/bin/env python3
"""After a policy is overwritten with a much smaller one, the next edit discards the only copy of its rules.

Trigger: a tenant applies the wrong file to a policy of RULE_COUNT rules, adds one rule, and then rolls back.
Expected (docs/api.md: Limits): 32 versions are kept while the tenant's history is below 8 MiB. This one has 3, and under 0.5 MiB.
Got: the version is no longer in the history, and the rollback exits with 3.
--control: the wrong file replaces the rules by as many others, which makes the history larger.
"""

import json
import subprocess

from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.rules import build_rule

RULE_COUNT = 3000


def build_rules(prefix, rule_count):
    return [
        build_rule(
            f"{prefix}-{index}",
            1000 + index,
            "allow-stateless",
            protocol="tcp",
            source=f"10.{index >> 8}.{index & 255}.0/24",
        )
        for index in range(rule_count)
    ]


def check_case():
    with DevCluster(host_count=1) as cluster:
        token = cluster.call_api("POST", "/v1/tokens", {"id": "alice", "role": "tenant", "tenant": "acme"})["secret"]

        def run_policy_command(*arguments, rules=None):
            command = [cluster.binary, "policy", *arguments, "--dir", cluster.directory, "--token", token, "--json"]
            result = subprocess.run(command, input=json.dumps(rules), capture_output=True, text=True)
            require(
                result.returncode == 0 or arguments[0] == "rollback", f"policy {arguments[0]} failed: {result.stderr}"
            )
            return result

        version = json.loads(
            run_policy_command("apply", "acme.web", "-", rules=build_rules("original", RULE_COUNT)).stdout
        )["revision"]
        run_policy_command("apply", "acme.web", "-", rules=build_rules("mistake", RULE_COUNT if IS_CONTROL else 1))
        run_policy_command(
            "patch", "acme.web", "--add", "-", rules=[build_rule("ssh", 22, "allow-stateless", protocol="tcp")]
        )
        result = run_policy_command("rollback", "acme.web", "--to", str(version))
        rule_count = len(cluster.call_api("GET", "/v1/policies/acme.web")["rules"])
        return (
            rule_count != RULE_COUNT,
            f"the rollback exits with {result.returncode}, and the policy has {rule_count} rules. {result.stderr.strip()}",
        )


run_case(check_case, has_bridge=True)
