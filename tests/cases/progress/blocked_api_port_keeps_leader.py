"""A leader whose API port is blocked keeps leading, so no node serves a request.

Trigger: a firewall drops every packet for the leader's API port. Its links to the other nodes work.
Expected (Progress, Recovery): another voter leads and serves requests, and the leadership then stays there.
Got: every request fails for as long as the port is blocked.
`--control` blocks a follower's port. `--from-others` lets the node reach its own port.
"""

import subprocess
import sys
import time

from driver.addresses import CLIENT_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.waiting import wait_until


def list_violations():
    with Cluster(
        relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1, has_metrics=True
    ) as cluster:
        cluster.run_client("cluster", "transfer-leadership", "store-0")
        time.sleep(2)
        # The metric can lag the handover, so the elections are counted from before the fault.
        first_term = cluster.read_metrics("store-1")["raft_term"]
        address = get_address("store-2" if IS_CONTROL else "store-0")
        sources = f"ip saddr != {address}" if "--from-others" in sys.argv else ""
        rule = f"{sources} ip daddr {address} tcp dport {CLIENT_PORT} drop;"
        script = f"table ip ports {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

        def is_served():
            return (
                cluster.send_request("PUT", "/v1/policies/acme.a?timeout_ms=1000", {"rules": []}, "store-1")[0] == 200
            )

        elapsed_seconds = wait_until(is_served, 40)
        print(f"seconds until a write succeeded: {elapsed_seconds}")
        if elapsed_seconds is None:
            return ["no write succeeded within 40 s"]
        time.sleep(20)
        election_count = cluster.read_metrics("store-1")["raft_term"] - first_term
        return [f"{election_count} elections since the fault"] * (election_count > (0 if IS_CONTROL else 1))


run_case(list_violations)
