"""`store init --from-data-directory` accepts the directory of a voter that was down, and acknowledged writes are lost.

Trigger: store-0 is down while a rule and a token are revoked. All nodes stop, and the operator starts a new history from
the directory of store-0, although those of store-1 and store-2 are intact.
Expected: `store init` refuses, or the new history has every acknowledged write. After a refusal the operator also names the
directory of store-1, and the new history must have them.
Got: it exits with 0 and a general warning. The revoked rule and the revoked token are in force again.
`--control` keeps store-0 running until it has applied the revocations.
"""

import shutil

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until


def list_violations():
    with Cluster(
        relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1, has_metrics=True
    ) as cluster:

        def wait_for_replication():
            revision = cluster.call_api("PUT", "/v1/policies/acme.marker", {"rules": []})["revision"]
            has_applied = lambda: cluster.read_metrics("store-0").get("store_revision", 0) >= revision
            require(wait_until(has_applied, 20) is not None, f"store-0 did not apply revision {revision}")
            cluster.call_api("DELETE", "/v1/policies/acme.marker")

        cluster.create_vm("web", "host-0", [build_rule("revoked", 1001)])
        token = cluster.create_token("leaver", "operator")
        wait_for_replication()
        if not IS_CONTROL:
            cluster.stop_nodes("store-0")
        cluster.call_api("PATCH", "/v1/policies/acme.web", {"remove": ["revoked"]}, "store-1")
        cluster.call_api("DELETE", "/v1/tokens/leaver", store="store-1")
        if IS_CONTROL:
            wait_for_replication()

        cluster.stop_nodes(*cluster.stores, *cluster.witnesses)
        old_directory = shutil.move(cluster.get_data_directory("store-0"), cluster.directory / "old")
        result = cluster.initialize_store(
            "--from-data-directory", old_directory, "--confirm-stopped", "--resume-with-old-rules", check=False
        )
        print(f"store init: exit code {result.returncode}\n{result.stdout}{result.stderr}")
        if result.returncode != 0:
            sources = ["--from-data-directory", old_directory]
            sources += ["--from-data-directory", cluster.get_data_directory("store-1")]
            cluster.initialize_store(*sources, "--confirm-stopped", "--resume-with-old-rules")
        for store in cluster.stores[1:]:
            cluster.replace_disk(store)
        cluster.start_nodes(*cluster.stores, *cluster.witnesses)
        cluster.wait_until_ready()
        violations = ["the revoked rule is back"] * bool(cluster.call_api("GET", "/v1/policies/acme.web")["rules"])
        if cluster.send_request("GET", "/v1/identity", token=token)[0] == 200:
            violations.append("the revoked operator token works")
        return violations


run_case(list_violations)
