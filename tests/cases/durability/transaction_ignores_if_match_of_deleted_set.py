"""A transaction commits although its `if_match` fails, if that write deletes what another client has just deleted.

Trigger: two clients read the same version of an address set. Each sends a transaction that deletes the set with that `if_match`, and rewrites
a policy. The first revokes access and gets 200. The second follows that answer at once. No fault.
Expected (docs/rules.md, Transactions; docs/api.md, Writes): the second gets 412, and none of its writes takes effect.
Got: 200, and its policy replaces the first one's, so the host admits the revoked source again.
--control: the second transaction follows 3 s later.
--paused-host: the second follows 3 s later, and the first still waits for a paused host.
"""

import signal
import sys
import time

from driver.addresses import REMOTE_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import ALLOWED_PORT, build_rule

IS_HOST_PAUSED = "--paused-host" in sys.argv and not IS_CONTROL
ROUND_COUNT = 1 if IS_HOST_PAUSED else 3


def build_transaction(name, set_version, rules):
    deletion = {"method": "DELETE", "path": f"/v1/address-sets/acme.{name}", "if_match": set_version}
    return {"writes": [deletion, {"method": "PUT", "path": f"/v1/policies/acme.{name}", "body": {"rules": rules}}]}


def check_transactions():
    with Cluster() as cluster:
        first_token, second_token = (cluster.create_token(name, "tenant", "acme") for name in ("first", "second"))
        violations = []
        for name in (f"web-{index}" for index in range(ROUND_COUNT)):
            set_path = f"/v1/address-sets/acme.{name}"
            cluster.call_api("PUT", set_path, {"addresses": [REMOTE_ADDRESS]})
            cluster.create_vm(name, "host-0", [build_rule("peers", ALLOWED_PORT, source_set=f"acme.{name}")])
            version = cluster.call_api("GET", set_path)["version"]
            if IS_HOST_PAUSED:
                cluster.signal_nodes(signal.SIGSTOP, "host-0")
            path = "/v1/transactions" + "?wait=false" * IS_HOST_PAUSED
            status, reply = cluster.send_request("POST", path, build_transaction(name, version, []), token=first_token)
            require(status in (200, 202), f"the first transaction returned {status}: {reply}")
            require(cluster.send_request("GET", set_path)[0] == 404, "the address set still exists")
            time.sleep(3 if IS_CONTROL or IS_HOST_PAUSED else 0)
            # The second client replaces the set with its members.
            body = build_transaction(name, version, [build_rule("peers", ALLOWED_PORT, source=f"{REMOTE_ADDRESS}/32")])
            status, reply = cluster.send_request("POST", path, body, token=second_token)
            cluster.signal_nodes(signal.SIGCONT, "host-0")
            time.sleep(2 * IS_HOST_PAUSED)
            is_forwarded = cluster.is_forwarded("host-0", name, ALLOWED_PORT)
            print(f"{name}: {status} {reply}; forwarded: {is_forwarded}")
            if status != 412 or is_forwarded:
                violations.append(
                    f"{name}: if_match {version} of a deleted set got {status}; forwarded: {is_forwarded}"
                )
        return violations


run_case(check_transactions)
