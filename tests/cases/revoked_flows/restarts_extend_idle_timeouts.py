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

import signal
import time

from driver.addresses import EXTERNAL_ADDRESS, VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import EGRESS, build_udp_frame
from driver.rules import EGRESS_RULE

UDP_TIMEOUT_S, IDLE_S = 8, 12


def check_case():
    with DevCluster(f"--agent-argument=--udp-timeout-seconds={UDP_TIMEOUT_S}") as cluster:
        host, verdicts = "host-0", {}
        cluster.create_vm("web", host, [EGRESS_RULE])
        for port, case in enumerate(("stopped", "taken_over"), 40000):
            verdict = cluster.get_verdict(host, "web", build_udp_frame(VM_ADDRESS, EXTERNAL_ADDRESS, port, 53), EGRESS)
            require(verdict == "forwarded", f"the permitted packet got {verdict}")
            deadline, is_stopped = time.monotonic() + IDLE_S, case == "stopped" and not IS_CONTROL
            if is_stopped:
                cluster.stop_nodes(host, signal_number=signal.SIGTERM)
            while time.monotonic() < deadline:
                if case == "taken_over" and not IS_CONTROL:
                    cluster.take_over_agent(host)
                time.sleep(0.3)
            if is_stopped:
                cluster.start_nodes(host)
            cluster.wait_for_gate(host, "web")
            verdicts[case] = cluster.get_verdict(host, "web", build_udp_frame(EXTERNAL_ADDRESS, VM_ADDRESS, 53, port))
        return (
            "forwarded" in verdicts.values(),
            f"verdicts after {IDLE_S} s idle with a timeout of {UDP_TIMEOUT_S} s: {verdicts}",
        )


run_case(check_case, has_bridge=True)
