"""`policy import` exits with 6 and names a revision to wait for, although it has not written the file's later policies.

Trigger: the file changes acme.first, whose host is paused past `--timeout-ms`, and empties acme.second. The operator runs
the `cluster wait` that the error prints.
Expected (docs/cli.md, docs/api.md): after exit code 6, "the change is committed or may yet be", and a successful `cluster wait`, the file is
enforced. Or the command says that it has stopped early.
Got: nothing says so, `cluster wait` exits with 0, and the rule that the file removes from acme.second still forwards.
`--control` does not pause the host.
"""

import json
import re
import signal

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule

REVOKED_PORT = 22


def check_case():
    with Cluster(relay_count=0, lease_ms=10000) as cluster:
        cluster.create_vm("first", "host-0", [])
        cluster.create_vm("second", "host-1", [build_rule("ssh", REVOKED_PORT)])
        path = cluster.directory / "policies.json"
        policies = [{"id": "acme.first", "rules": [build_rule("web", 443)]}, {"id": "acme.second", "rules": []}]
        path.write_text(json.dumps({"policies": policies}))
        if not IS_CONTROL:
            cluster.signal_nodes(signal.SIGSTOP, "host-0")
        result = cluster.run_client("policy", "import", path, "--timeout-ms", 1000, check=False)
        cluster.signal_nodes(signal.SIGCONT, "host-0")
        print(result.stdout + result.stderr)
        if match := re.search(r"cluster wait (\d+)", result.stderr):
            print(cluster.run_client("cluster", "wait", match[1]).stdout)
        is_forwarded = cluster.is_forwarded("host-1", "second", REVOKED_PORT)
        is_stop_reported = result.returncode not in (0, 6) or "stopped" in result.stderr
        return is_forwarded and not is_stop_reported, (
            f"policy import exited with {result.returncode}; it reported an early stop: {is_stop_reported}; "
            f"the removed rule forwards: {is_forwarded}"
        )


run_case(check_case)
