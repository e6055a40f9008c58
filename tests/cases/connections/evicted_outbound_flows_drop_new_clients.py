#!/usr/bin/env python3
"""After a flood and the removal of the egress rule, a UDP server drops new clients that its ingress rule admits.

Trigger: a UDP server admits everyone on port 443, may send anywhere, and has a table of 4,096. It answers each half of a flood
of 24,000 requests only after that half, so the answers reopen evicted flows. The operator then removes the egress rule.
Expected (P6): requests from 200 clients that have never sent a packet are forwarded. `allow` needs no egress rule.
Got: `connection_revoked`, until the evicted flows would have expired.
--control: the flood has 2,000 requests.
"""

import collections
import random

from driver.addresses import VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS, build_udp_frame
from driver.probes import PROBE_CLIENT
from driver.rules import EGRESS_RULE, build_rule

GENERATOR = random.Random(1)


def count_verdicts(packets):
    verdicts = collections.Counter(PROBE_CLIENT.get_verdicts("host-0", "vm", packets, window_size=32))
    require("no_reply" not in verdicts, "host-0 did not answer a probe")
    return verdicts


def generate_clients(count, last_octet):
    octets = range(11, 120)
    addresses = [".".join(map(str, [*GENERATOR.choices(octets, k=3), last_octet])) for _ in range(count)]
    return [(address, GENERATOR.randrange(32768, 61000)) for address in addresses]


def send_requests(clients):
    return count_verdicts((build_udp_frame(address, VM_ADDRESS, port, 443), INGRESS) for address, port in clients)


def check_case():
    role_flags = {"host": ["--max-connections", "4096"]}
    with Cluster(relay_count=0, host_count=1, spare_store_count=0, node_flags=role_flags) as cluster:
        cluster.create_vm("vm", "host-0", [build_rule("quic", 443), EGRESS_RULE])
        for _ in range(2):
            clients = generate_clients(1000 if IS_CONTROL else 12000, 1)
            send_requests(clients)
            count_verdicts((build_udp_frame(VM_ADDRESS, address, 443, port), EGRESS) for address, port in clients)
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["egress"]})
        verdicts = send_requests(generate_clients(200, 2))
        return verdicts["forwarded"] < 200, f"the verdicts on 200 new clients are {dict(verdicts)}"


run_case(check_case)
