"""After a token revocation has timed out, that of the last operator token enters the log.

Trigger: the followers' disks are slow, and the only two operator tokens revoke themselves with a timeout of 150 ms.
Expected (docs/api.md, docs/troubleshooting.md): one token remains valid, also on a restarted node without a leader.
Got: the log refuses the second revocation, but such a node honours it, and so accepts no operator token.
`--control` leaves the disks fast. Needs strace.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.store_cluster import StoreCluster


def check_case():
    with StoreCluster() as cluster:
        leader = cluster.find_leader()
        tokens = {"operator": cluster.token, "second": cluster.create_token("second", "operator")}
        tracers = [
            cluster.delay_log_syncs(store, 900) for store in cluster.stores if store != leader and not IS_CONTROL
        ]
        time.sleep(1)
        for name, token in tokens.items():
            print(cluster.send_request("DELETE", f"/v1/tokens/{name}?timeout_ms=150", store=leader, token=token))
        time.sleep(4)
        for tracer in tracers:
            tracer.terminate()

        send_read = lambda path, name: cluster.send_request("GET", path, store=leader, token=tokens[name])
        valid_names = [name for name in tokens if send_read("/v1/tokens", name)[0] == 200]
        cluster.stop_nodes(*cluster.stores)
        cluster.start_nodes(leader)
        time.sleep(3)
        cluster.forget_connections()
        accepted_names = [name for name in tokens if cluster.names_voters(str(send_read("/v1/cluster", name)[1]))]
        has_bug = valid_names != ["second"] or accepted_names != ["second"]
        return has_bug, f"valid tokens: {valid_names}; accepted without a leader: {accepted_names}"


run_case(check_case)
