"""An interface that was once a port's guest side drops everything as an uplink, and `port attach` reports success.

Trigger: `port attach` is given `--tap` and `--uplink` in the wrong order. The operator detaches and attaches again correctly.
Expected (B7; docs/hypervisor.md, "Ports"): the port forwards, or the attachment is refused.
Got: "attached", no `disconnections` and no `drop_reason`, and every egress frame is lost.
`--control` uses the right order both times.
"""

from packet_driver import EGRESS_RULE, create_guest, create_peer, run_local_command, run_shell, start_configured_cluster
from packets_driver import (
    GUEST_ADDRESS,
    GUEST_MAC,
    IS_CONTROL,
    PEER_ADDRESS,
    PEER_MAC,
    create_listener,
    open_connection,
    require,
    run_check,
)

INTERFACES = ("guest-tap", "guest-up")


def check():
    with start_configured_cluster(host_count=1) as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_guest(cluster, "guest", "host-0", [EGRESS_RULE], GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        listener = create_listener("peer", PEER_ADDRESS, 443)
        require(open_connection("guest", listener), "the guest cannot connect before the trigger")
        for tap, uplink in [INTERFACES if IS_CONTROL else INTERFACES[::-1], INTERFACES]:
            run_local_command(cluster, "host-0", "port", "detach", "guest")
            run_local_command(cluster, "host-0", "port", "attach", "guest", "--tap", tap, "--uplink", uplink)
        is_connected = open_connection("guest", listener) is not None
        port = run_local_command(cluster, "host-0", "port", "list")[0]
        print(run_shell("tc filter show dev guest-up egress"))
        return not is_connected, (
            f"the guest connects: {is_connected}; disconnections: {port['disconnections']}; "
            f"drop_reason: {port['drop_reason']}; transmit_errors: {port['transmit_errors']}"
        )


run_check(check)
