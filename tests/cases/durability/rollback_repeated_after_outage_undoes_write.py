"""A `policy rollback` that failed during a store outage, repeated on the same machine, undoes another token's later write.

Trigger: the store is down during the first run. After its return, another token revokes a rule. The command is repeated
with the same token and state directory.
Expected: exit code 2, as docs/cli.md states for a last rollback that did not succeed.
Got: exit code 0. The revoked rule is in force again, and the mistake remains.
`--control` makes the first run fail by a paused host, after it has read the history.
"""

import signal

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule

POLICY_PATH = "/v1/policies/acme.web"


def check_promise():
    with Cluster(relay_count=0, host_count=1, lease_ms=20000) as cluster:
        rules = [build_rule("service", 1000), build_rule("revoked", 1001), build_rule("removed-by-mistake", 1002)]
        cluster.create_vm("web", "host-0", rules)
        cluster.call_api("PATCH", POLICY_PATH, {"remove": ["removed-by-mistake"]})
        other_token = cluster.create_token("security", "operator")

        def run_rollback():
            prefix = ("env", f"XDG_STATE_HOME={cluster.directory / 'state'}")
            result = cluster.run_client(
                "policy", "rollback", "acme.web", "--timeout-ms", 3000, check=False, prefix=prefix
            )
            print(f"{result.stdout}{result.stderr}exit code {result.returncode}")
            return result.returncode

        if IS_CONTROL:
            cluster.signal_nodes(signal.SIGSTOP, "host-0")
            require(run_rollback() != 0, "the first rollback succeeded")
            cluster.signal_nodes(signal.SIGCONT, "host-0")
        else:
            cluster.stop_nodes(*cluster.stores)
            require(run_rollback() != 0, "the first rollback succeeded")
            cluster.start_nodes(*cluster.stores)
            cluster.wait_until_ready(timeout=40)
        status, reply = cluster.send_request("PATCH", POLICY_PATH, {"remove": ["revoked"]}, token=other_token)
        require(status == 200, f"the revocation got {status}: {reply}")
        exit_code, is_forwarded = run_rollback(), cluster.is_forwarded("host-0", "web", 1001)
        return is_forwarded, f"the repeat exited with {exit_code}; the revoked port is forwarded: {is_forwarded}"


run_case(check_promise)
