"""After a plain power loss, a cluster that was created with an unset clock reports its revisions as discarded by a restore.

Trigger: `store init` runs with the wall clock in 1970 (needs Debian's libfaketime). The nodes run with the correct time.
The store loses power, and no disk loses anything.
Expected: an unchanged `policy apply` succeeds, and `cluster wait` confirms an earlier revision.
Got: both get 410.
`--control` runs `store init` with the correct time.
"""

import json

from driver.case import IS_CONTROL, run_case
from driver.clocks import build_faketime_prefix
from driver.cluster import Cluster
from driver.rules import build_rule


class ClockCluster(Cluster):
    init_prefix = ()

    def initialize_store(self, *flags, **options):
        return super().initialize_store(*flags, prefix=self.init_prefix, **options)


def check_promise():
    cluster = ClockCluster(
        relay_count=0, host_count=1, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    )
    if not IS_CONTROL:
        cluster.init_prefix = build_faketime_prefix("@1970-01-02 00:00:00")
    with cluster:
        rules, rule_file = [build_rule("service", 1000)], cluster.directory / "rules.json"
        rule_file.write_text(json.dumps({"rules": rules}))
        cluster.create_vm("web", "host-0", rules)
        revision = cluster.call_api("GET", "/v1/policies/acme.web")["version"]
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        cluster.start_nodes(*cluster.stores)
        cluster.wait_until_ready()
        results = [
            cluster.run_cli("policy", "apply", "acme.web", rule_file),
            cluster.run_cli("cluster", "wait", revision),
        ]
        summary = [(result.returncode, result.stderr.strip()) for result in results]
        return any("410" in result.stderr for result in results), f"policy apply and cluster wait: {summary}"


run_case(check_promise)
