#!/usr/bin/env python3
"""Graceful restarts and takeovers extend idle timeouts, so an expired UDP flow still admits inbound packets.

Trigger: the VM, which allows only egress, sends one UDP packet; --udp-timeout-seconds is 8.
  stopped:    the agent is down for 12 s after SIGTERM.
  taken_over: the agent is taken over every 0.3 s for 12 s.
Expected (docs/packets.md, Connections): the entry expires after 8 s, late by at most an eighth if it has moved, so the
peer's packet after 12 s is dropped.
Got: it is forwarded in both cases.
--control: the agent keeps running.
"""

import time

from packet_driver import (
    EGRESS,
    EGRESS_RULE,
    PEER_ADDRESS,
    VM_ADDRESS,
    build_udp_frame,
    get_verdict,
    start_configured_cluster,
)
from packets_driver import IS_CONTROL, require, run_check, start_node, stop_node, take_over_agent, wait_for_gate

UDP_TIMEOUT_S, IDLE_S = 8, 12


def check():
    with start_configured_cluster(f"--agent-argument=--udp-timeout-seconds={UDP_TIMEOUT_S}") as cluster:
        host, verdicts = "host-0", {}
        cluster.create_vm("web", host, [EGRESS_RULE])
        for port, case in enumerate(("stopped", "taken_over"), 40000):
            verdict = get_verdict(cluster, host, "web", build_udp_frame(VM_ADDRESS, PEER_ADDRESS, port, 53), EGRESS)
            require(verdict == "forwarded", f"the permitted packet got {verdict}")
            deadline, is_stopped = time.monotonic() + IDLE_S, case == "stopped" and not IS_CONTROL
            if is_stopped:
                stop_node(cluster, host)
            while time.monotonic() < deadline:
                if case == "taken_over" and not IS_CONTROL:
                    take_over_agent(cluster, host)
                time.sleep(0.3)
            if is_stopped:
                start_node(cluster, host)
            wait_for_gate(cluster, host, "web")
            verdicts[case] = get_verdict(cluster, host, "web", build_udp_frame(PEER_ADDRESS, VM_ADDRESS, 53, port))
        return (
            "forwarded" in verdicts.values(),
            f"verdicts after {IDLE_S} s idle with a timeout of {UDP_TIMEOUT_S} s: {verdicts}",
        )


run_check(check)
