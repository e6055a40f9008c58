#!/usr/bin/env python3
"""Every revocation and every change of the relays sends each host all serials that were ever revoked.

Trigger: 3,000 serials are revoked, as after the rotation of a tenth of a fleet of 30,000 hosts. Then one more is revoked, and a relay starts.
Expected: the bytes that a host receives for either event do not grow with the earlier revocations.
--control: there are no earlier revocations.
"""

import json
import os
import subprocess
import time

from driver.addresses import get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster

SERIAL_COUNT = 0 if IS_CONTROL else 3000
LIMIT_BYTES = 30_000


def read_received_bytes():
    listing = json.loads(subprocess.check_output(["nft", "-j", "list", "counter", "ip", "meter0", "received"]))
    return listing["nftables"][1]["counter"]["bytes"]


def measure_received_bytes(action):
    start = read_received_bytes()
    action()
    time.sleep(2)
    return read_received_bytes() - start


def list_violations():
    with Cluster(
        store_count=1, relay_count=2, host_count=1, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    ) as cluster:
        script = (
            "table ip meter0 {\ncounter received {}\nchain input {\ntype filter hook input priority 1;\n"
            f"ip daddr {get_address('host-0')} meta l4proto tcp counter name received;\n}}\n}}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
        revoke_serial = lambda: cluster.call_api(
            "POST", "/v1/revoked-certificates", {"serial": "1" + os.urandom(16).hex()[1:]}
        )
        total = measure_received_bytes(lambda: [revoke_serial() for _ in range(SERIAL_COUNT)])
        print(f"{SERIAL_COUNT} revocations: {total} bytes to one host")
        cluster.issue_certificates("relay", "relay-2")
        sizes = {
            "one revocation": measure_received_bytes(revoke_serial),
            "one new relay": measure_received_bytes(lambda: cluster.start_nodes("relay-2")),
        }
        print(sizes)
        return [f"{event} sent one host {size} bytes" for event, size in sizes.items() if size > LIMIT_BYTES]


run_case(list_violations)
