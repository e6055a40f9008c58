"""A repeat of a successful `POST /v1/hosts/{id}/fence` with its idempotency key is refused once the host has a new session.

Trigger: a dead host is fenced with 200. Its agent starts again. The request is repeated with the same key and body.
Expected: 200, the result of the first attempt.
Got: 409 `session-mismatch`.
`--control` does not start the agent again.
"""

import os

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.waiting import wait_until


def check_promise():
    with Cluster(relay_count=1, host_count=1, lease_ms=2000) as cluster:
        get_session = lambda: cluster.call_api("GET", "/v1/hosts/host-0")["session"]
        cluster.create_vm("web", "host-0", [])
        session, headers = get_session(), {}
        send_fence = lambda: cluster.send_request("POST", "/v1/hosts/host-0/fence", {"session": session}, None, headers)

        def try_fence():
            headers["Idempotency-Key"] = os.urandom(8).hex()
            status, reply = send_fence()
            print(f"fence: {status} {reply}")
            return status == 200

        cluster.stop_nodes("host-0")
        require(wait_until(try_fence, 30, 0.5) is not None, "host-0 could not be fenced")
        if not IS_CONTROL:
            cluster.start_nodes("host-0")
            require(wait_until(lambda: get_session() not in (None, session), 30) is not None, "no new session")
        status, reply = send_fence()
        require(status in (200, 409), f"the repeat returned {status}: {reply}")
        return status != 200, f"the first attempt returned 200, and its repeat {status} {reply}"


run_case(check_promise)
