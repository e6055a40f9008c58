#!/usr/bin/env python3
"""While DNS is down, the IPFIX output stalls and loses records, although the collector's address is known and reachable.

Trigger: `--ipfix-collector` has a host name, whose record has a TTL of one hour. Both name servers stop answering for 25 s, while a VM
causes 5,000 records a second, a quarter of its rate limit.
Expected (docs/flow-logs.md, What is logged and Losses): a record follows its packet within about 20 ms, and an output loses records only
if it cannot be written.
Got: records arrive up to 20 s late, and those beyond the backlog of 65,536 are lost.
--control: the name servers keep answering.
"""

import json
import socket
import time
from pathlib import Path

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import create_guest
from driver.ipfix import COLLECTOR_ARGUMENT, NAME_SERVERS, start_collector, start_name_servers
from driver.namespaces import create_peer, create_socket
from driver.waiting import poll_condition

LOG_PATH, OUTAGE_S, RECORDS_PER_S, BATCH_SIZE, MAX_DELAY_S = Path("/run/flows.jsonl"), 25, 5000, 50, 3


def send_denied_flows(duration_s):
    for _ in range(duration_s):
        start = time.monotonic()
        with create_socket("client", socket.SOCK_DGRAM) as sender:
            for index in range(RECORDS_PER_S):
                sender.sendto(b"data", (GUEST_ADDRESS, 10_000 + index))
                if index % BATCH_SIZE == 0:
                    time.sleep(max(0, start + index / RECORDS_PER_S - time.monotonic()))


def check_case():
    failed_servers, delays_s = start_name_servers(), start_collector()
    file_argument = f"--agent-argument=--flow-log-file={LOG_PATH}"
    with DevCluster(COLLECTOR_ARGUMENT, file_argument, host_count=1, relay_count=1) as cluster:
        create_peer("client", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_guest(cluster, "guest", "host-0", [], GUEST_MAC, [f"{GUEST_ADDRESS}/24"], log_drops=True)
        send_denied_flows(2)
        require(poll_condition(lambda: delays_s), "the collector has no record at the start")
        failed_servers.update([] if IS_CONTROL else NAME_SERVERS)
        send_denied_flows(OUTAGE_S)
        failed_servers.clear()
        time.sleep(1)
        expected_count = sum(json.loads(line)["source"] == PEER_ADDRESS for line in LOG_PATH.read_text().splitlines())
        poll_condition(lambda: len(delays_s) >= expected_count, 25)
        summary = f"the collector has {len(delays_s)} of the file's {expected_count} records, up to {max(delays_s):.1f} s late"
        return len(delays_s) < expected_count or max(delays_s) > MAX_DELAY_S, summary


run_case(check_case, has_bridge=True)
