#!/usr/bin/env python3
"""NE16: `cluster revoke-certificate` accepts the serials that a majority of the voters is using, and the store stops.

Trigger: the operator revokes the current certificates of two of three voters, one after the other.
Expected: the second revocation is refused, as a voter removal that leaves no majority is (docs/store.md), or writes continue.
Got: both exit with 0. No write succeeds afterwards, and the API has no request that undoes a revocation.
The script then prints whether `certificate rotate` repairs the cluster.
--control: only one voter's certificate is revoked.
"""

import json
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until


def list_violations():
    with Cluster(relay_count=1, host_count=1, witness_count=3, spare_store_count=0) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        leader = cluster.get_status()["leader"]
        followers = [store for store in cluster.stores if store != leader][: 1 if IS_CONTROL else 2]
        for store in followers:
            description = cluster.run_command("certificate", "show", cluster.certificates / f"{store}.pem").stdout
            result = cluster.run_cli(
                "cluster", "revoke-certificate", json.loads(description.splitlines()[0])["serial"], timeout=60
            )
            print(
                f"revocation of {store}: exit code {result.returncode}: {result.stdout.strip()} {result.stderr.strip()}"
            )
            time.sleep(1)
        time.sleep(3)
        is_writable = lambda: any(
            cluster.send_request("PUT", "/v1/policies/acme.other?timeout_ms=1000", {"rules": []}, store)[0] == 200
            for store in cluster.stores
        )
        if wait_until(is_writable, 20) is not None:
            return []
        print("host-0 forwards:", cluster.is_forwarded("host-0", "vm", ALLOWED_PORT))
        cluster.rotate_certificates(*followers)
        print("seconds until a write succeeds after `certificate rotate`:", wait_until(is_writable, 30))
        return ["no store node accepted a write for 20 s"]


run_case(list_violations)
