#!/usr/bin/env python3
"""NA8: after a forward step of the leader's wall clock, a repeat with its idempotency key takes effect a second time.

Trigger: a PUT with a key allows a port, and a later PUT revokes that. The store's wall clock steps forward by one hour.
Another token makes 500,000 writes with keys. The first PUT is then repeated, about a minute after its first attempt.
Expected (P5, docs/api.md): "a repeat with its idempotency key takes effect once", although "wall clocks may step".
Got: the repeat commits again with a new revision, and the host forwards traffic under the revoked rule.
--same-token: the clock does not step, and the PUT's own token makes 1,000,000 writes, which fills both tables of keys.
--control: the clock does not step. Needs libfaketime.
"""

import glob
import socket
import sys
import tempfile
import time
from pathlib import Path

from driver.addresses import CLIENT_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import read_clock

IS_SAME_TOKEN = "--same-token" in sys.argv and not IS_CONTROL
WRITE_COUNT, CONNECTION_COUNT, PIPELINE_DEPTH = 500_100 * (1 + IS_SAME_TOKEN), 250, 20


def send_writes(cluster, token):
    """Sends at least WRITE_COUNT writes with distinct keys, pipelined on CONNECTION_COUNT connections."""
    address = get_address("store-0")
    connections = [
        cluster.tls_context.wrap_socket(socket.create_connection((address, CLIENT_PORT), 30), server_hostname=address)
        for _ in range(CONNECTION_COUNT)
    ]
    body = '{"rules":[]}'
    template = (
        f"PUT /v1/policies/other.idle?wait=false HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n"
        f"Content-Type: application/json\r\nIdempotency-Key: %d\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    ).encode()
    sent_count = accepted_count = 0
    while accepted_count < WRITE_COUNT:
        for connection in connections:
            connection.sendall(b"".join(template % key for key in range(sent_count, sent_count + PIPELINE_DEPTH)))
            sent_count += PIPELINE_DEPTH
        for connection in connections:
            responses = b""
            while responses.count(b"HTTP/1.1 ") < PIPELINE_DEPTH or not responses.rstrip().endswith(b"}"):
                responses += (chunk := connection.recv(65536))
                require(chunk, f"the store closed a connection after {responses[-300:]}")
            accepted_count += responses.count(b"HTTP/1.1 20")
        require(
            accepted_count > sent_count // 2,
            f"only {accepted_count} of {sent_count} writes were accepted: {responses[-400:]}",
        )


def list_violations():
    offset_file = Path(tempfile.mkdtemp(dir="/dev/shm")) / "offset"
    offset_file.write_text("+0\n")
    environment = {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketime.so.1")[0],
        "FAKETIME_TIMESTAMP_FILE": offset_file,
        "FAKETIME_CACHE_DURATION": 1,
        "FAKETIME_DONT_FAKE_MONOTONIC": 1,
    }
    with Cluster(
        store_count=1,
        relay_count=0,
        host_count=1,
        spare_store_count=0,
        node_environments={"store-0": environment},
        directory=tempfile.mkdtemp(dir="/dev/shm"),
    ) as cluster:
        cluster.create_vm("vm", "host-0", [])
        other_token = cluster.call_api("POST", "/v1/tokens", {"id": "other", "role": "operator"})["secret"]
        request = ("PUT", "/v1/policies/acme.vm", {"rules": [ALLOW_RULE]}, "store-0", {"Idempotency-Key": "allow-1"})
        start, (status, first_reply) = read_clock(), cluster.send_request(*request)
        require(status == 200, f"the first attempt returned {status}: {first_reply}")
        cluster.call_api("PUT", "/v1/policies/acme.vm", {"rules": []})
        if not IS_CONTROL and not IS_SAME_TOKEN:
            offset_file.write_text("+3600\n")
        time.sleep(2)
        send_writes(cluster, cluster.token if IS_SAME_TOKEN else other_token)
        cluster.forget_connections()
        status, reply = cluster.send_request(*request)
        print(f"first attempt: {first_reply}; repeat after {read_clock() - start:.0f} s: {status} {reply}")
        rules = cluster.call_api("GET", "/v1/policies/acme.vm")["rules"]
        is_forwarded = cluster.is_forwarded("host-0", "vm", ALLOWED_PORT)
        return [f"the repeat undid the revocation; the host forwards: {is_forwarded}"] * bool(rules)


run_case(list_violations)
