"""An unconfirmed `policy rollback` from before feature level 4 takes effect twice once the history has dropped it.

Trigger: on release 0.3 ($EPOCHWALL_0_3_BINARY), a rollback commits and exits with 6. The store is upgraded, and another token edits the
policy 34 times; its last edit revokes a rule. The command is repeated with another state directory.
Expected (docs/cli.md, Repeating a rollback): it "never takes effect twice with one token, on any machine".
Got: it exits with 0, and the revoked rule is in force again.
--control: the store is upgraded before the first rollback.
"""

import os
import signal
import tempfile

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.environment import FEATURE_LEVEL
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

POLICY_PATH = "/v1/policies/acme.web"


def upgrade_store(cluster, binary):
    cluster.binary = binary
    cluster.stop_nodes("store-0", signal_number=signal.SIGTERM)
    cluster.start_nodes("store-0")
    cluster.forget_connections()
    require(
        wait_until(lambda: cluster.get_status().get("feature_level") == FEATURE_LEVEL, 30) is not None,
        "the feature level has not risen",
    )
    cluster.wait_until_ready()


def check_promise():
    cluster = Cluster(store_count=1, relay_count=1, host_count=1, lease_ms=20000)
    current_binary, cluster.binary = cluster.binary, os.environ["EPOCHWALL_0_3_BINARY"]
    with cluster, tempfile.TemporaryDirectory() as directory:

        def run_rollback(machine, *flags):
            prefix = ("env", f"XDG_STATE_HOME={os.path.join(directory, machine)}")
            result = cluster.run_client("policy", "rollback", "acme.web", *flags, check=False, prefix=prefix)
            print(f"{result.stdout}{result.stderr}exit code {result.returncode}")
            return result.returncode

        cluster.create_vm("web", "host-0", [build_rule("service", 1000), build_rule("revoked", 1001)])
        other_token = cluster.create_token("other", "operator")
        if IS_CONTROL:
            upgrade_store(cluster, current_binary)
        cluster.call_api("PATCH", POLICY_PATH, {"add": [build_rule("mistake", 22)]})
        cluster.signal_nodes(signal.SIGSTOP, "host-0")
        require(run_rollback("first", "--timeout-ms", 2000) == 6, "the first rollback did not exit with 6")
        cluster.signal_nodes(signal.SIGCONT, "host-0")
        if not IS_CONTROL:
            upgrade_store(cluster, current_binary)
        for index in range(33):
            cluster.call_api(
                "PATCH", POLICY_PATH, {"add": [build_rule(f"block-{index}", 2000 + index, "deny")]}, token=other_token
            )
        cluster.call_api("PATCH", POLICY_PATH, {"remove": ["revoked"]}, token=other_token)
        exit_code, is_forwarded = run_rollback("second"), cluster.is_forwarded("host-0", "web", 1001)
        return is_forwarded, f"the repeat exited with {exit_code}, and the revoked port is forwarded: {is_forwarded}"


run_case(check_promise)
