"""A tenant's repeated `policy import` is refused for good, because its edits are sent as one transaction of whole contents.

Trigger: the tenant has imported a set of 150,000 addresses and a policy. The next file adds one address and one rule.
--many: it has one set and 70 policies with `allow` rules, and each gains one item.
Expected (docs/cli.md, `policy import`): the file is applied, as by release 0.4.
Got: a refusal at each repeat, so the file's revocations cannot be imported either. `--control` changes only the policies.
"""

import json
import sys

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.rules import build_rule
from driver.store_cluster import StoreCluster

ADDRESS_COUNT, POLICY_COUNT = (1, 70) if "--many" in sys.argv else (150_000, 1)


def build_document(address_count, port):
    addresses = [f"10.{index >> 15}.{index >> 7 & 255}.{index % 128 * 2}/32" for index in range(address_count)]
    policies = [{"id": f"acme.web-{index}", "rules": [build_rule("service", port)]} for index in range(POLICY_COUNT)]
    return json.dumps({"policies": policies, "address_sets": [{"id": "acme.peers", "addresses": addresses}]})


def list_violations():
    with StoreCluster(store_count=1) as cluster:
        token = cluster.create_token("alice", "tenant", "acme")
        run_import = lambda text: cluster.run_cli("policy", "import", "-", input_text=text, token=token)
        first = run_import(build_document(ADDRESS_COUNT, 80))
        require(first.returncode == 0, f"the first import failed: {first.stderr[-400:]}")
        results = [run_import(build_document(ADDRESS_COUNT + (not IS_CONTROL), 443)) for _ in range(2)]
        return [f"exit code {results[1].returncode}: {results[1].stderr[-300:]}"] * bool(results[1].returncode)


run_case(list_violations)
