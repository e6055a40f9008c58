"""Images of an empty cluster acknowledge no revocation while a host forwards at witnesses that they do not name.

Trigger: a cluster without `--witness` is imaged before its first resource. Three witnesses and a host join, and are cut off
together. The voters return to the images, which is to them the trigger of `power_loss_before_fixed_slots_needs_operator`.
--first-start: the image is the directory as `store init` left it.
Expected (P2): the revocation gets no 200 while host-0 forwards.
--control: the voters keep their disks, so the revocation gets no 200 for lack of witnesses.
"""

import sys

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.restores import ImagedCluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until

OBSERVATION_SECONDS = 15


def list_violations():
    with ImagedCluster(relay_count=0, host_count=0, lease_ms=1000) as cluster:
        images = {store: cluster.copy_disk(store) for store in cluster.stores}
        if "--first-start" in sys.argv:
            (cluster.image / "confirm-first-start").unlink()
            images = dict.fromkeys(cluster.stores) | {"store-0": cluster.image}
        cluster.add_witnesses()
        host = cluster.add_host()
        cluster.wait_until_ready()
        cluster.create_vm("web", host, [ALLOW_RULE])

        cluster.isolate_nodes(host, *cluster.witnesses)
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        for store, image in {} if IS_CONTROL else images.items():
            cluster.replace_disk(store, image)
        cluster.forget_connections()
        cluster.start_nodes(*cluster.stores)

        def is_revoked():
            return cluster.send_request("PUT", "/v1/policies/acme.web?timeout_ms=1000", {"rules": []})[0] == 200

        is_acknowledged = wait_until(is_revoked, OBSERVATION_SECONDS) is not None
        require(cluster.is_forwarded(host, "web", ALLOWED_PORT), f"{host} has stopped forwarding")
        return [f"the revocation got 200 while {host} forwards"] * is_acknowledged


run_case(list_violations)
