"""`vm update` with a mistyped NIC writes nothing, and reports its change as committed.

Trigger: an earlier change of the VM waits for its host, which is paused for 2 s. The operator runs
`vm update web --remove-nics typo --operator-policies quarantine --timeout-ms 1000`, and then the `cluster wait` that it prints.
Expected (docs/api.md, docs/cli.md, P1): the command names the unknown NIC, or the quarantine is enforced once `cluster wait` succeeds.
Got: exit code 6, "revision N is committed but not yet enforced". `cluster wait N` exits with 0, and the VM is not quarantined.
`--control` leaves out the earlier change.
"""

import re
import signal

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule

ALLOWED_PORT = 1000


def check_case():
    with Cluster(relay_count=1, host_count=1, witness_count=3, lease_ms=10000, settle_seconds=1) as cluster:
        rules = [build_rule("service", ALLOWED_PORT)]
        cluster.create_vm("web", "host-0", rules)
        deny_rule = {"id": "all", "priority": 0, "direction": "ingress", "action": "deny"}
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [deny_rule]})
        cluster.signal_nodes(signal.SIGSTOP, "host-0")
        if not IS_CONTROL:
            cluster.send_request("PUT", "/v1/policies/acme.web?wait=false", {"rules": [*rules, build_rule("other", 5)]})
        flags = "--remove-nics typo --operator-policies quarantine --timeout-ms 1000"
        update = cluster.run_cli("vm", "update", "web", *flags.split())
        cluster.signal_nodes(signal.SIGCONT, "host-0")
        print(update.stderr)
        match = re.search(r"cluster wait (\d+)", update.stderr)
        if not match:
            if "typo" not in update.stderr:
                raise RuntimeError(f"vm update exited with {update.returncode}, and does not name the NIC")
            return False, f"vm update exited with {update.returncode}, and named the unknown NIC"
        wait = cluster.run_cli("cluster", "wait", match[1])
        is_forwarded = cluster.is_forwarded("host-0", "web", ALLOWED_PORT)
        return wait.returncode == 0 and is_forwarded and "typo" not in update.stderr, (
            f"vm update exited with {update.returncode}; cluster wait exited with {wait.returncode}: "
            f"{wait.stdout.strip()}; operator_policies={cluster.list_vms()['web']['operator_policies']}; "
            f"is_forwarded={is_forwarded}"
        )


run_case(check_case)
