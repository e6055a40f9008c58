"""Images that release 0.3 wrote acknowledge a revocation while a cut-off host forwards at witnesses that they do not name.

Trigger: a cluster of release 0.3 is imaged before its first host. It is upgraded, three witnesses and a host join, and those are cut
off together. The voters return to the images. This is `empty_image_hides_cut_off_host` with older images.
Expected (P2, docs/promises.md): the revocation gets no 200 while host-0 forwards. Release 0.4 waits for an attestation.
`--control`: the binary under test writes the images.
"""

import signal

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.environment import REPOSITORY, get_binary
from driver.errors import require
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until


def list_violations():
    cluster = Cluster(relay_count=0, host_count=0, lease_ms=1000)
    if not IS_CONTROL:
        cluster.binary = str(REPOSITORY / "target/release-17fa28e8/epochwall")
    with cluster:
        images = {store: cluster.copy_disk(store) for store in cluster.stores}
        cluster.binary = get_binary()
        for store in cluster.stores:
            cluster.stop_nodes(store, signal_number=signal.SIGTERM)
            cluster.start_nodes(store)
            is_ready = lambda: cluster.send_bytes("GET", "/readyz", store=store, timeout=1)[0] == 200
            require(wait_until(is_ready, 30) is not None, f"{store} is not ready after its upgrade")
        cluster.forget_connections()
        cluster.add_witnesses()
        host = cluster.add_host()
        cluster.wait_until_ready()
        cluster.create_vm("web", host, [ALLOW_RULE])

        cluster.isolate_nodes(host, *cluster.witnesses)
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        for store, image in images.items():
            cluster.replace_disk(store, image)
        cluster.forget_connections()
        cluster.start_nodes(*cluster.stores)

        revoke = lambda: cluster.send_request("PUT", "/v1/policies/acme.web?timeout_ms=1000", {"rules": []})[0] == 200
        is_acknowledged = wait_until(revoke, 20) is not None
        print(cluster.get_status().get("suspension"))
        require(cluster.measure_forwarding(host, "web", ALLOWED_PORT, 3) == 3, f"{host} has stopped forwarding")
        return [f"the revocation got 200, and {host} forwards 3 leases later"] * is_acknowledged


run_case(list_violations)
