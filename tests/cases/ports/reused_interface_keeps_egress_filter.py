"""An interface that was once a port's guest side drops everything as an uplink, and `port attach` reports success.

Trigger: `port attach` is given `--tap` and `--uplink` in the wrong order. The operator detaches and attaches again correctly.
Expected (P6; docs/hypervisor.md, "Ports"): the port forwards, or the attachment is refused.
Got: "attached", no `disconnections` and no `drop_reason`, and every egress frame is lost.
`--control` uses the right order both times.
"""

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import create_guest
from driver.namespaces import create_peer, run_shell
from driver.rules import EGRESS_RULE
from driver.sockets import create_listener, open_connection

INTERFACES = ("guest-tap", "guest-up")


def check_case():
    with DevCluster(host_count=1) as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_guest(cluster, "guest", "host-0", [EGRESS_RULE], GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        listener = create_listener("peer", PEER_ADDRESS, 443)
        require(open_connection("guest", listener), "the guest cannot connect before the trigger")
        for tap, uplink in [INTERFACES if IS_CONTROL else INTERFACES[::-1], INTERFACES]:
            cluster.run_local_command("host-0", "port", "detach", "guest")
            cluster.run_local_command("host-0", "port", "attach", "guest", "--tap", tap, "--uplink", uplink)
        is_connected = open_connection("guest", listener) is not None
        port = cluster.run_local_command("host-0", "port", "list")[0]
        print(run_shell("tc filter show dev guest-up egress"))
        return not is_connected, (
            f"the guest connects: {is_connected}; disconnections: {port['disconnections']}; "
            f"drop_reason: {port['drop_reason']}; transmit_errors: {port['transmit_errors']}"
        )


run_case(check_case, has_bridge=True)
