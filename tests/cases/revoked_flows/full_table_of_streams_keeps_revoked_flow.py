"""An inbound UDP stream that a full table has evicted survives the removal of its ingress rule.

Trigger: a UDP server has streams in 98% of its table, here of 4,096 entries, and may send anywhere. Unanswered SYNs then reach a
permitted port. The server sends on each stream, and the streams' ingress rule is removed with 200.
Expected (Connections): the clients' datagrams are dropped from the acknowledgement on.
Got: the SYNs evict streams until they have 1/16 of the table, and the server's datagrams reopen those as outbound flows.
`--control` sends fewer SYNs than the table has free entries. After the SYNs, `--take-over` replaces the agent,
`--restart` stops and starts it, `--crash` kills and starts it, and `--migrate` moves the VM.
"""

import signal
import subprocess
import sys
import time

from driver.addresses import VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS, build_tcp_frame, build_udp_frame
from driver.probes import PROBE_CLIENT
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

MAX_CONNECTIONS, CLIENT_ADDRESS, CLIENT_PORTS = 4096, "198.18.0.1", range(10000, 14000)
LAST_HOST = "host-1" if "--migrate" in sys.argv else "host-0"


def count_drops(packets, host="host-0"):
    verdicts = PROBE_CLIENT.get_verdicts(host, "vm", packets, window_size=32)
    require("no_reply" not in verdicts, f"{host} did not answer a probe")
    return len(verdicts) - verdicts.count("forwarded")


def list_violations():
    role_flags = {"host": ["--max-connections", str(MAX_CONNECTIONS)]}
    with Cluster(relay_count=0, host_count=2, spare_store_count=0, node_flags=role_flags) as cluster:
        rules = [build_rule("quic", 443), build_rule("ssh", 22, protocol="tcp")]
        cluster.create_vm("vm", "host-0", rules + [EGRESS_RULE])
        requests = [(build_udp_frame(CLIENT_ADDRESS, VM_ADDRESS, port, 443), INGRESS) for port in CLIENT_PORTS]
        replies = [(build_udp_frame(VM_ADDRESS, CLIENT_ADDRESS, 443, port), EGRESS) for port in CLIENT_PORTS]
        for delay in (3, 0):
            require(count_drops(requests) + count_drops(replies) == 0, "a permitted exchange was dropped")
            time.sleep(delay)
        flood_ports = range(10000, 10050 if IS_CONTROL else 14000)
        count_drops((build_tcp_frame("203.0.113.9", VM_ADDRESS, port, 22), INGRESS) for port in flood_ports)
        if "--take-over" in sys.argv:
            directory = cluster.get_data_directory("host-0")
            subprocess.run([cluster.binary, "local", "restart", "--data-directory", directory], check=True)
        if "--restart" in sys.argv or "--crash" in sys.argv:
            cluster.stop_nodes("host-0", signal_number=signal.SIGKILL if "--crash" in sys.argv else signal.SIGTERM)
            cluster.start_nodes("host-0")
        if "--migrate" in sys.argv:
            epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
            cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        require(wait_until(lambda: cluster.is_forwarded(LAST_HOST, "vm", 443), 20) is not None, "the gate did not open")
        require(count_drops(replies, LAST_HOST) == 0, "a permitted datagram of the guest was dropped")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["quic"]})
        forwarded_count = len(requests) - count_drops(requests, LAST_HOST)
        return [f"{forwarded_count} revoked streams are forwarded"] if forwarded_count else []


run_case(list_violations)
