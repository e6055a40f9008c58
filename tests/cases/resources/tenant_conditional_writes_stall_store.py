#!/usr/bin/env python3
"""A few seconds of one tenant's refused writes, within its default quotas, stop every store node for much longer.

Trigger: the tenant attaches 16 policies that name 8,192 groups each to one VM. For 8 s it sends 150 `PATCH /v1/vms/{id}` a second
with a stale `If-Match` and `timeout_ms=300`, and then stops.
Expected: the operator's next request, here the revocation of that tenant's token, takes milliseconds (Progress; docs/api.md: Limits).
Got: every replica spends about 40 ms under its lock on each entry, to compute the VM's version before it refuses the write. The entries
outlive their requests, so nothing bounds the backlog. No read, write or revocation is answered until it has been applied.
The control attaches 16 policies of the same size whose rules name no group.
"""

import collections
import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import DefaultThreadsCluster
from driver.errors import require
from driver.waiting import read_clock
from driver.workloads import create_large_policies

WRITER_COUNT, LOAD_SECONDS = 150, 8
LATENCY_LIMIT_SECONDS, REVOCATION_TIMEOUT_SECONDS = 2, 45


def check_promise():
    with DefaultThreadsCluster() as cluster:
        leader = cluster.get_status()["leader"]
        cluster.call_api("PUT", "/v1/vms/writer", {"tenant": "globex", "policies": []})
        token = cluster.create_token("globex", "tenant", "globex")
        policies = create_large_policies(cluster, token, has_references=not IS_CONTROL)
        status, reply = cluster.send_request("PATCH", "/v1/vms/writer", {"policies": policies}, token=token)
        require(status == 200, f"the attachment returned {status}: {reply}")

        start_time, statuses = read_clock(), collections.Counter()

        def send_writes(writer_index):
            for second in range(LOAD_SECONDS):
                time.sleep(max(0, start_time + second + writer_index / WRITER_COUNT - read_clock()))
                if read_clock() < start_time + LOAD_SECONDS:
                    statuses[
                        cluster.send_request(
                            "PATCH",
                            "/v1/vms/writer?timeout_ms=300",
                            {"policies": []},
                            leader,
                            {"If-Match": '"1"'},
                            timeout=3,
                            token=token,
                        )[0]
                    ] += 1

        threads = [threading.Thread(target=send_writes, args=(index,)) for index in range(WRITER_COUNT)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        start = read_clock()
        path = f"/v1/tokens/globex?timeout_ms={REVOCATION_TIMEOUT_SECONDS * 1000}"
        status, _ = cluster.send_request("DELETE", path, None, leader, timeout=REVOCATION_TIMEOUT_SECONDS + 5)
        duration = read_clock() - start
        return duration > LATENCY_LIMIT_SECONDS, (
            f"the tenant's writes returned {dict(statuses)}; after it had stopped, the revocation "
            f"of its token returned {status} after {duration:.2f} s"
        )


run_case(check_promise)
