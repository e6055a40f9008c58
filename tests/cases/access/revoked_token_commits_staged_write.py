#!/usr/bin/env python3
"""A tenant's large write is committed after its token's revocation was answered `enforced`.

Trigger: a tenant replaces an attached policy with 100,000 rules, one of which opens a port. While that is uploaded and staged, the
operator revokes the token, and reads the policy, which is unchanged.
Expected: a revoked token is refused, so no write of it has a later revision than the revocation.
Got: the write is committed after the revocation, gets 200, and the host forwards to the port.
The control revokes the token before the write.
"""

import concurrent.futures

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until


def check_promise():
    with Cluster(relay_count=0, host_count=1) as cluster, concurrent.futures.ThreadPoolExecutor(1) as executor:
        leader = cluster.get_status()["leader"]
        cluster.create_vm("web", "host-0", [build_rule("https", 443)])
        token = cluster.create_token("leaked", "tenant", "acme")
        rules = [build_rule("ssh", 22)] + [build_rule(f"rule-{index}", 1024 + index % 60000) for index in range(99999)]
        get_revision = lambda: cluster.call_api("GET", "/v1/cluster", store=leader)["revision"]
        revoke_token = lambda: cluster.call_api("DELETE", "/v1/tokens/leaked", store=leader)
        revocation = revoke_token() if IS_CONTROL else None
        start_revision = get_revision()
        write = executor.submit(
            cluster.send_request, "PUT", "/v1/policies/acme.web", {"rules": rules}, leader, token=token
        )
        if not IS_CONTROL:
            require(
                wait_until(lambda: get_revision() > start_revision + 5, 20, interval=0.002) is not None,
                "the upload did not begin",
            )
            revocation = revoke_token()
        status, reply = write.result()
        has_bug = reply.get("revision", 0) > revocation["revision"]
        return has_bug, (
            f"revocation: {revocation}; the write returned {status} at revision {reply.get('revision')}; "
            f"port 22 is forwarded: {cluster.is_forwarded('host-0', 'web', 22)}"
        )


run_case(check_promise)
