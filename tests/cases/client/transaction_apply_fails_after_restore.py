"""After the store's first restore, `transaction apply` can never write a resource that has a source revision again.

Trigger: a system owns a policy, and writes it with `epochwall transaction apply`. The store is restored from a backup.
Expected (docs/api.md, Source revisions; docs/rules.md, Transactions): the command takes the body of `POST /v1/transactions`, whose
items carry `source_revision`. After a restore the caller reads `history` again and writes everything again, as `policy apply
--source-revision` does by itself.
Got: the command sends no `if_history` and has no option for it, so each such transaction is refused, and the revocation in it too.
`--control` leaves out the restore.
"""

import json

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import ALLOW_RULE


def apply_transaction(cluster, rules, source_revision):
    body = {"rules": rules, "source_revision": source_revision}
    transaction = {"writes": [{"method": "PUT", "path": "/v1/policies/acme.web", "body": body}]}
    history = cluster.call_api("GET", "/v1/identity")["history"]
    return cluster.run_cli("transaction", "apply", "-", "--if-history", history, input_text=json.dumps(transaction))


def check_promise():
    with Cluster(store_count=1, relay_count=0, host_count=1, spare_store_count=0, lease_ms=2000) as cluster:
        require(apply_transaction(cluster, [ALLOW_RULE], 1).returncode == 0, "the first transaction failed")
        if not IS_CONTROL:
            cluster.restore_backup(cluster.take_backup("backup"))
            cluster.wait_until_ready()
            cluster.run_reconciliation()
        result = apply_transaction(cluster, [], 2)
        single = cluster.run_cli("policy", "apply", "acme.web", "-", "--source-revision", 3, input_text="[]")
        require(single.returncode == 0, f"`policy apply` failed too: {single.stderr}")
        return result.returncode != 0, f"`transaction apply` exited with {result.returncode}: {result.stderr.strip()}"


run_case(check_promise)
