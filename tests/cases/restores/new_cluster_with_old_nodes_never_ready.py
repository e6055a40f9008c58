#!/usr/bin/env python3
"""NC1: a cluster that starts again from its initial data directory never becomes ready while the old agents run.

Trigger: the store nodes, the relay and the witnesses stop. The voters' disks return to their state just after `store init`, as
from a machine image, and those nodes start. The agents keep running.
Expected (Recovery, docs/store.md): the hosts join and a VM is placed, or the store reports that it has stopped.
Got: the store is ready and reports nothing, while no host ever joins.
--keep-relay: the relay keeps running too. --init: `store init` runs again, in place of the image. --control: the agents restart.
"""

import sys

from driver.case import IS_CONTROL, run_case
from driver.restores import ImagedCluster
from driver.rules import ALLOW_RULE
from driver.waiting import wait_until


def list_violations():
    with ImagedCluster(relay_count=1, witness_count=3, spare_store_count=0, lease_ms=2000) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        nodes = (
            cluster.stores
            + cluster.witnesses
            + cluster.relays * ("--keep-relay" not in sys.argv)
            + cluster.hosts * IS_CONTROL
        )
        cluster.stop_nodes(*nodes)
        cluster.forget_connections()
        cluster.clear_runtime_directories(*cluster.stores)
        for store in cluster.stores:
            cluster.replace_disk(store)
        if "--init" in sys.argv:
            cluster.initialize_store("--token-file", cluster.directory / "new-token", "--lease-ms", 2000)
            cluster.token = (cluster.directory / "new-token").read_text().strip()
        else:
            cluster.replace_disk("store-0", cluster.image)
        cluster.start_nodes(*nodes)
        wait_until(lambda: cluster.get_status().get("live_host_count") == len(cluster.hosts), 30)
        status = cluster.get_status()
        print({name: status.get(name) for name in ("revision", "host_count", "live_host_count", "suspension")})
        print("/readyz:", cluster.send_request("GET", "/readyz")[0], "host-0:", cluster.get_agent_status("host-0"))
        for node in ("host-0", *cluster.stores):
            print(f"end of the log of {node}:", *cluster.read_log(node).splitlines()[-3:], sep="\n  ")
        cluster.send_request("PUT", "/v1/vms/new?timeout_ms=3000", {"tenant": "acme", "policies": []})
        place_status, reply = cluster.send_request("POST", "/v1/vms/new/place?timeout_ms=10000", {"host": "host-0"})
        print("place:", place_status, reply)
        return [f"the placement returned {place_status}, and the store reports no suspension"] * (
            place_status != 200 and not status.get("suspension")
        )


run_case(list_violations)
