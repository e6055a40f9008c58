#!/usr/bin/env python3
"""A takeover of an agent that is stopping leaves the host's VMs without a network until an operator acts.

Trigger: the agent gets SIGTERM, and `epochwall agent --take-over` starts at once, before the old process has exited. The
stores are paused for 0.5 s, which keeps the old process waiting for the end of its session. With --no-pause there is no
fault, and the restart is tried up to 30 times.
Expected (docs/hypervisor.md, Restarts; docs/promises.md, Recovery): the new agent has the gates and the ports, or it fails
and the next start restores them.
Got: the stopping agent has discarded its VMs and closed its ports, and still accepts the takeover. If the session continues,
the new agent renews its lease with no gate, and the store shows a live host without a closed gate. If the session ends, the
gates reopen. In both cases no port is attached, although `port list` shows it and `port attach` succeeds.
--control: the new process starts after the old one has exited.
"""

import signal
import sys
import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import create_guest
from driver.namespaces import create_peer
from driver.processes import is_process_running
from driver.rules import EGRESS_RULE
from driver.sockets import create_listener, open_connection
from driver.waiting import poll_condition

HOST = "host-0"
HAS_PAUSE = "--no-pause" not in sys.argv


def signal_stores(cluster, signal_number):
    for store in cluster.list_nodes("store") if HAS_PAUSE else []:
        cluster.signal_nodes(signal_number, store)


def restart_with_takeover(cluster):
    old_pid = cluster.nodes[HOST]["pid"]
    signal_stores(cluster, signal.SIGSTOP)
    cluster.signal_nodes(signal.SIGTERM, HOST)
    if IS_CONTROL:
        require(poll_condition(lambda: not is_process_running(old_pid)), "the old agent did not exit")
    cluster.start_nodes(HOST, flags=["--take-over"])
    time.sleep(0.5)
    signal_stores(cluster, signal.SIGCONT)
    require(poll_condition(lambda: not is_process_running(old_pid)), "the old agent did not exit")
    time.sleep(0.5)
    if not is_process_running(cluster.nodes[HOST]["pid"]):
        cluster.start_nodes(HOST)
    require(poll_condition(lambda: cluster.get_local_status(HOST)), "no agent is running")


def check_case():
    with DevCluster() as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_guest(cluster, "guest", HOST, [EGRESS_RULE], GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        listener = create_listener("peer", PEER_ADDRESS, 443)
        require(open_connection("guest", listener), "a permitted connection did not open")
        for attempt in range(1, 2 if HAS_PAUSE else 31):
            restart_with_takeover(cluster)
            if open_connection("guest", listener, timeout_s=20) is None:
                status, host = cluster.get_local_status(HOST), cluster.call_api("GET", f"/v1/hosts/{HOST}")
                drop_reasons = [port["drop_reason"] for port in cluster.run_local_command(HOST, "port", "list")]
                cluster.run_local_command(HOST, "port", "attach", "guest", "--tap", "guest-tap", "--uplink", "guest-up")
                is_repaired = open_connection("guest", listener, timeout_s=4) is not None
                return True, (
                    f"after restart {attempt}, the port forwards nothing for 20 s; the agent has {len(status['gates'])} gates; "
                    f"the store shows the host as {host['state']} with {host['closed_gate_count']} closed gates; `port list` "
                    f"has drop reasons {drop_reasons}; it forwards after a successful `port attach`: {is_repaired}"
                )
        return False, f"the port forwarded after each of {attempt} restarts"


run_case(check_case, has_bridge=True)
