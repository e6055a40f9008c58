#!/usr/bin/env python3
"""Trigger: one bit is flipped in the middle of a stopped store node's log. The operator starts a new history from that
directory with `store init --from-data-directory`, and empties the other voters' directories, as docs/store.md says.
Expected: init refuses, or reports the damage (docs/store.md), or keeps every write: "Changes that only the missing disks held are lost".
Got: init exits 0 with only its usual "Created history" line, and every acknowledged write after the damaged record is gone,
among them the revocations of a rule and a token. The two intact copies are then deleted by step 4.
Control: no bit is flipped.
"""

import shutil

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import wait_until

MARKER = "acme.damaged-record"


def flip_bit(directory):
    for path in sorted(directory.glob("log-*")):
        content = bytearray(path.read_bytes())
        offset = content.find(MARKER.encode())
        if offset >= 0:
            content[offset] ^= 1
            path.write_bytes(content)
            return
    raise RuntimeError(f"no log segment in {directory} holds {MARKER}")


def check_damaged_source():
    with Cluster(
        relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1, has_metrics=True
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000), build_rule("revoked", 1001)])
        token = cluster.call_api("POST", "/v1/tokens", {"id": "leaver", "role": "operator"})["secret"]
        cluster.call_api("PUT", f"/v1/policies/{MARKER}", {"rules": []})
        cluster.call_api("PATCH", "/v1/policies/acme.web", {"remove": ["revoked"]})
        cluster.call_api("DELETE", "/v1/tokens/leaver")
        for index in range(50):
            revision = cluster.call_api("PUT", f"/v1/policies/acme.later-{index}", {"rules": []})["revision"]
        wait_until(lambda: cluster.read_metrics("store-0")["store_revision"] >= revision, 5)
        expected_count = len(cluster.call_api("GET", "/v1/policies")["items"])

        cluster.stop_nodes(*cluster.stores, *cluster.witnesses)
        old_directory = cluster.directory / "old"
        shutil.move(cluster.get_data_directory("store-0"), old_directory)
        if not IS_CONTROL:
            flip_bit(old_directory)
        result = cluster.initialize_store(
            "--from-data-directory", old_directory, "--confirm-other-disks-lost", "--resume-with-old-rules", check=False
        )
        print(f"store init: exit code {result.returncode}, stdout {result.stdout!r}, stderr {result.stderr!r}")
        if not IS_CONTROL and (result.returncode != 0 or result.stderr.strip() or "damage" in result.stdout):
            return []
        for store in cluster.stores[1:]:
            cluster.replace_disk(store)
        cluster.start_nodes(*cluster.stores, *cluster.witnesses)
        cluster.wait_until_ready()
        actual_count = len(cluster.call_api("GET", "/v1/policies")["items"])
        violations = [f"{actual_count} of {expected_count} policies remain, with no report"] * (
            actual_count != expected_count
        )
        if cluster.is_forwarded("host-0", "web", 1001):
            violations.append("the revoked rule is in force")
        if cluster.send_request("GET", "/v1/identity", token=token)[0] == 200:
            violations.append("the revoked operator token works")
        return violations


run_case(check_damaged_source)
