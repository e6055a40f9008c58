#!/usr/bin/env python3
"""`policy apply` and `policy import` exit with 0 without applying anything further once the reader of their output has gone.

Trigger: `epochwall policy apply P FILE --full-diff | head` with a long difference, and `epochwall policy import FILE | head`.
Expected: the change is applied, or the exit code is not 0 (docs/cli.md: 0 is success, and `apply` returns when it is enforced).
Got: exit code 0 and no error message. The revocation is not committed, and the host forwards under the old rules.
The control pipes into `cat`.
"""

import json
import subprocess

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule

POLICY_COUNT = 20


def run_pipeline(command, reader):
    """Returns the exit code and the standard error of `command`."""
    result = subprocess.run(
        ["bash", "-o", "pipefail", "-c", f'"$@" | {reader}', "bash", *command], capture_output=True, text=True
    )
    return result.returncode, result.stderr


def check_promise():
    reader = "cat" if IS_CONTROL else "head"
    with Cluster(relay_count=0, host_count=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule(f"rule-{port}", port) for port in range(1000, 3000)])
        require(cluster.is_forwarded("host-0", "web", 1000), "port 1000 is closed before the trigger")
        rule_file = cluster.directory / "rules.json"
        rule_file.write_text(json.dumps({"rules": [build_rule("https", 443)]}))
        apply_result = run_pipeline(
            cluster.build_client_command("policy", "apply", "acme.web", rule_file, "--full-diff"), reader
        )
        is_forwarded = cluster.is_forwarded("host-0", "web", 1001)

        import_file = cluster.directory / "import.json"
        policies = [
            {"id": f"globex.policy-{index}", "rules": [build_rule("https", 443)]} for index in range(POLICY_COUNT)
        ]
        import_file.write_text(json.dumps({"policies": policies}))
        import_result = run_pipeline(cluster.build_client_command("policy", "import", import_file), reader)
        imported_count = len(cluster.call_api("GET", "/v1/policies?tenant=globex")["items"])

        has_bug = (apply_result[0] == 0 and is_forwarded) or (import_result[0] == 0 and imported_count < POLICY_COUNT)
        return has_bug, (
            f"apply: (exit code, stderr) {apply_result}, revoked port still forwarded: {is_forwarded}; "
            f"import: {import_result}, {imported_count} of {POLICY_COUNT} policies applied"
        )


run_case(check_promise)
