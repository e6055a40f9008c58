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

from packet_driver import (
    EGRESS,
    PEER_ADDRESS,
    VM_ADDRESS,
    build_handshake,
    build_rule,
    build_tcp_frame,
    get_verdict,
    get_verdicts,
    start_configured_cluster,
)
from packets_driver import IS_CONTROL, require, run_check, take_over_agent

HANDSHAKE_TIMEOUT_S = 2
OBSERVATION_S = 20


def check():
    with start_configured_cluster(f"--agent-argument=--tcp-handshake-timeout-seconds={HANDSHAKE_TIMEOUT_S}") as cluster:
        host = "host-0"
        cluster.create_vm("web", host, [build_rule("inbound", 179, "allow")])
        verdicts = get_verdicts(
            cluster, host, "web", build_handshake(PEER_ADDRESS, VM_ADDRESS, 179, 179), window_size=1
        )
        require(set(verdicts) == {"forwarded"}, f"the handshake got {verdicts}")
        if not IS_CONTROL and "--take-over" in sys.argv:
            take_over_agent(cluster, host)
        elif not IS_CONTROL:
            cluster.migrate_vm("web", host := "host-1")
        cluster.call_api(
            "PATCH",
            "/v1/policies/acme.web",
            {"remove": ["inbound"], "add": [build_rule("outbound", 179, "allow", "egress")]},
        )
        started_at, verdict = time.monotonic(), None
        while verdict != "forwarded" and time.monotonic() - started_at < OBSERVATION_S:
            time.sleep(0.5)
            verdict = get_verdict(cluster, host, "web", build_tcp_frame(VM_ADDRESS, PEER_ADDRESS, 179, 179), EGRESS)
        require(verdict in ("forwarded", "connection_revoked"), f"the SYN got {verdict}")
        return verdict != "forwarded", (
            f"the permitted SYN got {verdict} {time.monotonic() - started_at:.1f} s after the revocation; "
            f"the timeout is {HANDSHAKE_TIMEOUT_S} s"
        )


run_check(check)
