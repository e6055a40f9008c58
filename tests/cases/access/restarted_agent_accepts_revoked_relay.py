#!/usr/bin/env python3
"""Trigger: a relay's certificate is revoked, and the agent has applied that. The relay's machine, which is among the agent's
`relays`, keeps running with that certificate, and now follows a second store with other rules. The agent then restarts, as in
step 2 after the theft of a relay's key (docs/security.md), while its other seed is briefly down.
Expected (docs/security.md: "Each node that receives it closes that certificate's links and refuses its handshakes"): the agent refuses the
revoked relay, and forwards only under its own store's rules.
Got: it accepts the relay, and forwards under the second store's rules, also after the other seed has returned.
Control: the same relay without a restart of the agent.
"""

import shutil
import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import wait_until

DENIED_PORT = 1001


def check_restart():
    second = Cluster(
        store_count=1, relay_count=0, host_count=0, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    )
    second.stores = second.store_pool = ["store-9"]
    with Cluster(relay_count=2, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster, second:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.run_client("cluster", "revoke-certificate", cluster.get_serial("relay-0"))
        time.sleep(2)
        cluster.stop_nodes("relay-0")
        # The second store and the revoked relay trust both authorities. The agent's files are unchanged.
        with (second.certificates / "ca.pem").open("a") as authorities:
            authorities.write((cluster.certificates / "ca.pem").read_text())
        for name in ("relay-0.pem", "relay-0.key"):
            shutil.copy(cluster.certificates / name, second.certificates / name)
        second.start_nodes("relay-0")
        time.sleep(2)
        cluster.stop_nodes("relay-1")
        if not IS_CONTROL:
            cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
            cluster.start_nodes("host-0")
        has_joined = wait_until(lambda: second.get_status().get("live_host_count") == 1, 8) is not None
        cluster.start_nodes("relay-1")
        if has_joined:
            second.create_vm("web", "host-0", [build_rule("other", DENIED_PORT)])
        time.sleep(10)
        print(*cluster.read_log("host-0").splitlines()[-8:], sep="\n")
        print("its own store shows host-0 as", cluster.call_api("GET", "/v1/hosts/host-0")["state"])
        violations = ["the agent opened a session through the revoked relay"] * has_joined
        if cluster.is_forwarded("host-0", "web", DENIED_PORT):
            violations.append(
                f"10 s after the other seed returned, it forwards to port {DENIED_PORT}, which its store denies"
            )
        return violations


run_case(check_restart)
