#!/usr/bin/env python3
"""One tenant, within all of its default quotas, stalls every other caller's writes by reading its own VM.

Trigger: the tenant creates 8,192 empty policies, and 16 policies whose 4,096 rules name them as groups, and attaches the 16 to one
VM. It then sends `GET /v1/vms/{id}` once a second on each of 256 connections, below its limit of 400 reads a second.
Expected: another tenant's one-rule change still takes milliseconds, or the reader gets 429 (docs/api.md: Limits; Progress).
Got: each read computes the VM's version over 131,072 references under the store's lock, for about 30 ms, and no limit charges it.
The other tenant's changes are not answered for tens of seconds.
The control attaches 16 policies of the same size whose rules name no group.
"""

import collections
import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import DefaultThreadsCluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import read_clock
from driver.workloads import create_large_policies

READER_COUNT = 256
LOAD_SECONDS, LATENCY_LIMIT_SECONDS = 20, 2


def check_promise():
    with DefaultThreadsCluster() as cluster:
        leader = cluster.get_status()["leader"]
        cluster.create_vm("victim", "host-1", [build_rule("https", 443)])
        cluster.call_api("PUT", "/v1/vms/reader", {"tenant": "globex", "policies": []})
        reader_token, victim_token = (cluster.create_token(tenant, "tenant", tenant) for tenant in ["globex", "acme"])
        policies = create_large_policies(cluster, reader_token, has_references=not IS_CONTROL)
        status, reply = cluster.send_request("PATCH", "/v1/vms/reader", {"policies": policies}, token=reader_token)
        require(status == 200, f"the attachment returned {status}: {reply}")

        start_term = cluster.get_status()["term"]
        end_time, read_statuses, verdicts = read_clock() + LOAD_SECONDS, collections.Counter(), collections.Counter()

        def read_vm():
            while read_clock() < end_time:
                start = read_clock()
                read_statuses[
                    cluster.send_request("GET", "/v1/vms/reader", None, leader, token=reader_token, timeout=15)[0]
                ] += 1
                time.sleep(max(0, start + 1 - read_clock()))

        def probe_victim():
            while read_clock() < end_time:
                verdicts[cluster.is_forwarded("host-1", "victim", 443)] += 1
                time.sleep(0.05)

        threads = [threading.Thread(target=target) for target in [probe_victim] + [read_vm] * READER_COUNT]
        for thread in threads:
            thread.start()
        time.sleep(2)
        writes = []
        while read_clock() < end_time:
            start, body = read_clock(), {"rules": [build_rule("https", 443), build_rule("extra", 1000 + len(writes))]}
            status = cluster.send_request("PUT", "/v1/policies/acme.victim", body, leader, token=victim_token)[0]
            writes.append((round(read_clock() - start, 3), status))
            time.sleep(0.2)
        for thread in threads:
            thread.join()
        has_bug = max(writes)[0] > LATENCY_LIMIT_SECONDS or verdicts[False] > 0
        return has_bug, (
            f"the other tenant made {len(writes)} writes, the slowest (seconds, status) {max(writes)}; its VM dropped "
            f"{verdicts[False]} of {verdicts.total()} probes; read statuses {dict(read_statuses)}; "
            f"term changed: {cluster.get_status().get('term') != start_term}"
        )


run_case(check_promise)
