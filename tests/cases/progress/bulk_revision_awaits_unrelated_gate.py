"""The revision of a bulk load counts as a placement once one of its VMs is edited, so commands wait for that VM's gate.

Trigger: one bulk load creates the policy acme.web and places two VMs. `other`, which does not use that policy, is edited later,
and its host is shut down. The operator applies the unchanged file of acme.web.
Expected (docs/api.md, Progress): exit code 0, because that version is enforced; `/v1/changes/{revision}` answers as the bulk load did.
Got: exit code 6, "committed but not yet enforced", for as long as the host is down.
`--control` leaves out the edit.
"""

import json
import signal

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until


def check_case():
    with Cluster(relay_count=0, lease_ms=1000) as cluster:
        rules = [build_rule("https", 443)]
        vms = [
            {"id": "web", "tenant": "acme", "policies": ["acme.web"], "host": "host-0"},
            {"id": "other", "tenant": "globex", "policies": [], "host": "host-1"},
        ]
        bulk = {"policies": [{"id": "acme.web", "rules": rules}], "vms": vms}
        revision = cluster.call_api("POST", "/v1/bulk", bulk)["revision"]
        require(wait_until(lambda: cluster.is_forwarded("host-0", "web", 443), 5) is not None, "web has no open gate")
        if not IS_CONTROL:
            cluster.call_api("PATCH", "/v1/vms/other", {"addresses": ["10.0.0.6"]})
        cluster.stop_nodes("host-1", signal_number=signal.SIGTERM)
        path = cluster.directory / "web.json"
        path.write_text(json.dumps(rules))
        result = cluster.run_client("policy", "apply", "acme.web", path, "--timeout-ms", 3000, check=False)
        state = cluster.send_request("GET", f"/v1/changes/{revision}?wait=false")[1]["state"]
        return result.returncode != 0 or state != "enforced", (
            f"policy apply exited with {result.returncode}: {result.stderr.strip()}; the bulk load is {state}"
        )


run_case(check_case)
