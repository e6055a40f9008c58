"""During the upgrade from 0.3, `vm unplace` is accepted for a host that cannot record its gap, and a revoked UDP flow resumes.

Trigger: the store has feature level 4, and the host still runs 0.3, as between steps 4 and 7 of "From release 0.3". A peer opens a
UDP flow to the VM. The VM is unplaced, the flow's rule is removed, and the VM is placed again. The guest then answers the flow.
With --old-relay: the agent runs this release, and its only relay runs 0.3.
Expected (docs/api.md, Unplacing a VM): "no revoked flow resumes". Or, as docs/operations.md says of "a write that an agent of 0.3
could not enforce", the unplacing gets 409 `upgrade-required`.
Got: it succeeds. The guest's answer opens an outbound entry, through which the revoked peer's datagrams pass.
--control: the relay and the agent are upgraded first.
"""

import sys
import time

from driver.addresses import VM_ADDRESS, VM_MAC
from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.frames import EGRESS, INGRESS, UDP
from driver.probes import send_packet
from driver.rules import ALLOW_RULE, ALLOWED_PORT, EGRESS_RULE
from driver.upgrading_cluster import UpgradingCluster


def send_datagram(direction):
    return send_packet("host-0", "web", direction, UDP, ALLOWED_PORT, 40000)


def list_violations():
    with UpgradingCluster(store_count=1, relay_count=1, host_count=1, witness_count=3, lease_ms=3000) as cluster:
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": []})
        cluster.upgrade_stores()
        old_nodes = [] if IS_CONTROL else cluster.relays if "--old-relay" in sys.argv else cluster.hosts
        cluster.upgrade_nodes(*(node for node in [*cluster.witnesses, "relay-0", "host-0"] if node not in old_nodes))
        cluster.wait_until_ready()
        cluster.create_vm("web", "host-0", [ALLOW_RULE, EGRESS_RULE], mac=VM_MAC, addresses=[VM_ADDRESS])
        require({send_datagram(INGRESS), send_datagram(EGRESS)} == {"forwarded"}, "the permitted flow is dropped")

        result = cluster.run_cli("vm", "unplace", "web")
        print(f"exit code {result.returncode}: {result.stdout}{result.stderr}")
        if result.returncode == 4:
            return []
        require(result.returncode == 0, "the unplacing has neither succeeded nor been refused")
        cluster.run_client("policy", "patch", "acme.web", "--remove", ALLOW_RULE["id"])
        time.sleep(1)
        latest_epoch = cluster.list_vms()["web"]["latest_epoch"]
        cluster.run_client("vm", "place", "web", "--host", "host-0", "--expected-epoch", latest_epoch)
        verdicts = [send_datagram(EGRESS), send_datagram(INGRESS)]
        print("the guest's answer, and the peer's next datagram:", verdicts)
        return ["the revoked peer's datagram is forwarded"] * (verdicts[1] == "forwarded")


run_case(list_violations)
