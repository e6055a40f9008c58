#!/usr/bin/env python3
"""After a migration or takeover, a revoked TCP entry drops a permitted SYN for hours instead of 60 s.

Trigger: the peer has a connection to the VM between fixed ports. The VM migrates (with --take-over: its agent is taken
over). A patch then reverses the direction that is allowed, and the VM opens the connection itself.
--tcp-handshake-timeout-seconds is 2 instead of 60.
Expected (docs/packets.md, Connections): a SYN is judged as new once the revoked connection has forwarded nothing for that timeout.
Got: connection_revoked until the rounding of the exported expiry has passed, which is up to 9.3 hours.
--control: no migration or takeover.
"""

import sys
import time

from driver.addresses import EXTERNAL_ADDRESS, VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import EGRESS, build_handshake, build_tcp_frame
from driver.rules import build_rule

HANDSHAKE_TIMEOUT_S = 2
OBSERVATION_S = 20


def check_case():
    with DevCluster(f"--agent-argument=--tcp-handshake-timeout-seconds={HANDSHAKE_TIMEOUT_S}") as cluster:
        host = "host-0"
        cluster.create_vm("web", host, [build_rule("inbound", 179, protocol="tcp")])
        verdicts = cluster.get_verdicts(
            host, "web", build_handshake(EXTERNAL_ADDRESS, VM_ADDRESS, 179, 179), window_size=1
        )
        require(set(verdicts) == {"forwarded"}, f"the handshake got {verdicts}")
        if not IS_CONTROL and "--take-over" in sys.argv:
            cluster.take_over_agent(host)
        elif not IS_CONTROL:
            cluster.migrate_vm("web", host := "host-1")
        cluster.call_api(
            "PATCH",
            "/v1/policies/acme.web",
            {"remove": ["inbound"], "add": [build_rule("outbound", 179, protocol="tcp", direction="egress")]},
        )
        started_at, verdict = time.monotonic(), None
        while verdict != "forwarded" and time.monotonic() - started_at < OBSERVATION_S:
            time.sleep(0.5)
            verdict = cluster.get_verdict(host, "web", build_tcp_frame(VM_ADDRESS, EXTERNAL_ADDRESS, 179, 179), EGRESS)
        require(verdict in ("forwarded", "connection_revoked"), f"the SYN got {verdict}")
        return verdict != "forwarded", (
            f"the permitted SYN got {verdict} {time.monotonic() - started_at:.1f} s after the revocation; "
            f"the timeout is {HANDSHAKE_TIMEOUT_S} s"
        )


run_case(check_case, has_bridge=True)
