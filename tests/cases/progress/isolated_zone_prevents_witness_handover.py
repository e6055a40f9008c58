"""While one zone is isolated, a leader that lacks another zone's witnesses hands over to no voter, so that zone's dead host blocks changes.

Trigger: zone a is isolated. The leader loses its links to the witnesses of zone b, which the other voter still hears. A host of zone b dies,
and `host evacuate --cold` recovers its VM.
Expected (docs/zones.md, Zone witnesses; docs/store.md): "A silent host elsewhere is waited out as usual", by a voter that hears its witnesses.
Got: the leader stays, the host is never waited out, and the VM gets no gate.
--control: zone a is connected.
"""

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until
from driver.zone_cluster import ZoneWitnessCluster

RECOVERY_TIMEOUT_S = 60


def check_handover():
    with ZoneWitnessCluster(hosts_per_zone=3) as cluster:
        cluster.create_vm("web", "host-1", [ALLOW_RULE])
        nodes, links = cluster.list_nodes(), []
        if not IS_CONTROL:
            zone_nodes = cluster.list_zone_nodes("a")
            links = [(left, right) for left in zone_nodes for right in nodes if right not in zone_nodes]
            cluster.block_links(links + [link[::-1] for link in links])
            cluster.stores = ["store-1", "store-2"]
            cluster.wait_for_zone_state("a", "isolated")
        leader = cluster.find_leader()
        links += [(leader, witness) for witness in cluster.list_zone_nodes("b", "witness")]
        cluster.block_links(links + [link[::-1] for link in links])
        cluster.stop_nodes("host-1")
        result = cluster.run_cli("host", "evacuate", "host-1", "--to", "host-2", "--cold", "--firewall-only")
        print(f"exit code {result.returncode}\n{result.stdout}{result.stderr}", flush=True)
        require(cluster.call_api("GET", "/v1/vms/web")["host"] == "host-2", "the VM was not placed on host-2")
        seconds = wait_until(lambda: cluster.is_forwarded("host-2", "web", ALLOWED_PORT), RECOVERY_TIMEOUT_S)
        return seconds is None, (
            f"the gate on host-2 is {'closed' if seconds is None else 'open'}; "
            f"the leader was {leader} and is {cluster.find_leader()}; zones: {cluster.get_zone_states()}"
        )


run_case(check_handover)
