"""The repeat of a write that release 0.2 committed gets 400 with `is_final`, which says that no attempt has taken effect.

Trigger: release 0.2 commits a `PUT` whose `deny` for protocol 51 has no address. The store nodes are upgraded one by one.
The request is repeated with its `Idempotency-Key`.
Expected (docs/api.md: Writes): the first attempt's result, or a refusal without `is_final`.
Got: 400 with `is_final: true`, while the policy holds the request's rules.
--control: the rule names protocol 47, which both releases accept.
Needs $EPOCHWALL_PREVIOUS_BINARY, release 0.2.
"""

import os
import signal

from api_driver import require, run_script
from fault_driver import Cluster, build_rule, wait_until


def check_repeat(is_control):
    cluster = Cluster(relay_count=0, host_count=1)
    cluster.binary = os.path.abspath(os.environ["EPOCHWALL_PREVIOUS_BINARY"])
    with cluster:
        rule = {
            "id": "deny",
            "priority": 1,
            "direction": "ingress",
            "action": "deny",
            "protocol": 47 if is_control else 51,
        }
        body, headers = {"rules": [rule, build_rule("ssh", 22)]}, {"Idempotency-Key": "put-web"}
        send_write = lambda: cluster.send_request("PUT", "/v1/policies/acme.web", body, headers=headers)
        require(send_write()[0] == 200, "release 0.2 did not accept the write")
        cluster.binary = os.path.abspath(os.environ["EPOCHWALL_BINARY"])
        for store in cluster.stores:
            cluster.stop_nodes(store, signal_number=signal.SIGTERM)
            vars(cluster.connections).clear()
            cluster.start_nodes(store)
            is_ready = lambda store=store: cluster.send_request("GET", "/readyz", store=store)[0] == 200
            require(wait_until(is_ready, 30) is not None, f"{store} is not ready after its upgrade")
        rule_count = len(cluster.call_api("GET", "/v1/policies/acme.web")["rules"])
        status, reply = send_write()
        is_final = reply.get("is_final", False)
        return is_final, f"the repeat got {status} with is_final {is_final}, and the policy has {rule_count} rules"


run_script(check_repeat)
