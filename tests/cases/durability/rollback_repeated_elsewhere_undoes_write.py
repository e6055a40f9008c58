"""A `policy rollback` without `--to` that is repeated on another machine undoes a write that its token made in between.

Trigger: the rollback commits, and exits with 6 because the VM's host is paused. The same token then revokes a rule of that
policy. The command is repeated with another state directory.
Expected: the repeat changes nothing.
Got: it exits with 0, and the revoked rule is in force again.
`--control` repeats the command with the same state directory.
"""

import os
import signal
import tempfile

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

POLICY_PATH = "/v1/policies/acme.web"


def check_promise():
    with Cluster(relay_count=0, host_count=1, lease_ms=20000) as cluster, tempfile.TemporaryDirectory() as directory:
        list_rule_ids = lambda: [rule["id"] for rule in cluster.call_api("GET", POLICY_PATH)["rules"]]
        cluster.create_vm("web", "host-0", [build_rule("service", 1000), build_rule("revoked", 1001)])

        def run_rollback(machine, *flags):
            prefix = ("env", f"XDG_STATE_HOME={os.path.join(directory, machine)}")
            result = cluster.run_client("policy", "rollback", "acme.web", *flags, check=False, prefix=prefix)
            print(f"{result.stdout}{result.stderr}exit code {result.returncode}")
            return result.returncode

        cluster.call_api("PATCH", POLICY_PATH, {"add": [build_rule("mistake", 22)]})
        cluster.signal_nodes(signal.SIGSTOP, "host-0")
        require(run_rollback("first", "--timeout-ms", 3000) == 6, "the first rollback did not exit with 6")
        cluster.signal_nodes(signal.SIGCONT, "host-0")
        require(wait_until(lambda: "mistake" not in list_rule_ids(), 10) is not None, "the rollback did not commit")
        cluster.call_api("PATCH", POLICY_PATH, {"remove": ["revoked"]})
        exit_code, rule_ids = run_rollback("first" if IS_CONTROL else "second"), list_rule_ids()
        return rule_ids != ["service"], f"the repeat exited with {exit_code}, and the rules are {rule_ids}"


run_case(check_promise)
