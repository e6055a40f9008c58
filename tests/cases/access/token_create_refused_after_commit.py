#!/usr/bin/env python3
"""One `POST /v1/tokens` is refused with 409 and no `state`, although it created the token.

Trigger: the request goes to a follower. The leader commits it and dies before its response reaches the follower, which repeats the
request on the new leader by itself.
Expected: "4xx: Refused. Nothing changed" (docs/api.md), and exit code 4 means "nothing changed" (docs/cli.md).
Got: exit code 4 from 409 `token-exists`. The token exists, and the audit trail records the request as accepted.
The control leaves out the leader's failure.
"""

import subprocess
import time

from driver.addresses import CLIENT_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require


def drop_responses(store):
    """Drops every packet from the API port of `store`."""
    rule = f"ip saddr {get_address(store)} tcp sport {CLIENT_PORT} drop;"
    script = f"table ip responses {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def check_promise():
    with Cluster(relay_count=0, host_count=1) as cluster:
        leader = cluster.get_status()["leader"]
        follower = next(store for store in cluster.stores if store != leader)
        # This opens the follower's connection to the leader.
        cluster.call_api("GET", "/v1/identity", store=follower)
        if not IS_CONTROL:
            drop_responses(leader)
        urls = [f"https://{get_address(follower)}:{CLIENT_PORT}"]
        command = cluster.build_client_command("token", "create", "deployer", "--role", "operator", urls=urls)
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        if not IS_CONTROL:
            time.sleep(1)
            require(process.poll() is None, "the command ended before the leader's failure")
            cluster.stop_nodes(leader)
        message = process.communicate(timeout=40)[1].strip()
        exists = any(
            token["id"] == "deployer" for token in cluster.call_api("GET", "/v1/tokens", store=follower)["items"]
        )
        return (
            process.returncode == 4 and exists,
            f"exit code {process.returncode} ({message}); the token exists: {exists}",
        )


run_case(check_promise)
