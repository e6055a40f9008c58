"""During an election, `host evacuate` moves VMs to a host that has lost its power and was already `silent`.

Trigger: host-2 loses its power and becomes silent. The leader crashes, and `host evacuate host-0 --hook` starts at once.
Expected (`--to`: "defaults to all other live hosts"): it waits for the hosts' states, and moves every VM to host-1.
Got: every host is still `unknown` and has a relay, so host-2 is a target. Its moves time out, and the command exits with 1.
The states are unknown only briefly, so the script tries up to 4 elections. `--control` waits 2 s after each crash.
"""

import json
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

ELECTION_COUNT = 4


def check_promise():
    for _ in range(ELECTION_COUNT):
        with Cluster(host_count=3, lease_ms=1000) as cluster:
            for index in range(4):
                cluster.create_vm(f"vm-{index}", "host-0", [build_rule("service", 1000)])
            cluster.isolate_nodes("host-2")
            cluster.stop_nodes("host-2")
            is_silent = lambda: cluster.call_api("GET", "/v1/hosts/host-2")["state"] == "silent"
            require(wait_until(is_silent, 10) is not None, "host-2 is not silent")
            cluster.stop_nodes(cluster.get_status()["leader"])
            if IS_CONTROL:
                time.sleep(2)
            flags = ["--hook", "/bin/true", "--json", "--timeout-ms", 3000]
            result = cluster.run_client("host", "evacuate", "host-0", *flags, check=False)
            require(result.stdout, f"the command printed no moves: {result.stderr}")
            moves = [move for move in json.loads(result.stdout)["moves"] if move["target"] == "host-2"]
            if moves:
                return True, f"exit code {result.returncode}; the moves to the dead host-2 are {moves}"
            cluster.block_links([])
        cluster.clear_runtime_directories(*cluster.stores)
        print("this evacuation avoided host-2")
    return False, "no VM was assigned to the dead host-2"


run_case(check_promise)
