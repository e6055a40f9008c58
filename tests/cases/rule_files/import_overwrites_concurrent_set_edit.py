"""An operator's `policy import` silently undoes another client's removal of an address from a set.

Trigger: the file changes a set and a policy, which makes them one write. After the import has read the set, another client
removes an address from it, and that is acknowledged.
Expected (docs/cli.md): the write is conditional on the version that the printed difference was computed from, so it is refused.
Got: exit code 0, and the address is back, although the difference does not list it. `--control` changes only the set.
"""

import json
import signal
import subprocess

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.rules import build_rule
from driver.store_cluster import StoreCluster
from driver.waiting import wait_until

SET_PATH, REVOKED = "/v1/address-sets/peers", "192.0.2.66/32"


def list_violations():
    with StoreCluster(store_count=1) as cluster:
        rules = [build_rule("ssh", 22)]
        cluster.call_api("PUT", SET_PATH, {"addresses": ["192.0.2.1/32", REVOKED]})
        cluster.call_api("PUT", "/v1/policies/web", {"rules": rules})
        # The new sets are written first, which leaves time to pause the import.
        sets = [{"id": f"new-{index:03}", "addresses": []} for index in range(300)]
        sets.append({"id": "peers", "addresses": ["192.0.2.1/32", REVOKED, "192.0.2.9/32"]})
        policy = {"id": "web", "rules": rules if IS_CONTROL else [*rules, build_rule("dns", 53)]}
        path = cluster.directory / "import.json"
        path.write_text(json.dumps({"policies": [policy], "address_sets": sets}))
        with (cluster.directory / "output").open("w+") as output:
            process = subprocess.Popen(
                cluster.build_client_command("policy", "import", path), stdout=output, stderr=output
            )
            has_started = lambda: cluster.send_request("GET", "/v1/address-sets/new-000")[0] == 200
            require(wait_until(has_started, 30, 0.001) is not None, "the import wrote no set")
            process.send_signal(signal.SIGSTOP)
            require(cluster.send_request("GET", "/v1/address-sets/new-299")[0] == 404, "the import was paused too late")
            cluster.call_api("PATCH", SET_PATH, {"remove": [REVOKED]})
            process.send_signal(signal.SIGCONT)
            exit_code = process.wait(60)
            output.seek(0)
            print(exit_code, [line for line in output if "new-" not in line][-8:])
        addresses = cluster.call_api("GET", SET_PATH)["addresses"]
        return [f"the removed address is back: {addresses}"] * any("192.0.2.66" in address for address in addresses)


run_case(list_violations)
