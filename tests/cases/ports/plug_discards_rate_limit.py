#!/usr/bin/env python3
"""`port plug` silently ends the outbound limit of a running guest.

Trigger: a guest on a bridged TAP has an outbound limit whose filter selects every IPv4 packet (`protocol ip u32 match u32 0 0`).
The operator plugs the TAP.
Expected (docs/hypervisor.md, Ports and Bandwidth limits): an existing TAP is used as it is, and the actions of its match-all ingress
filter apply. A refusal or a warning also counts.
Got: the command succeeds without a warning, `tc` still shows the filter, and the guest sends without a limit.
--control: the filter has `protocol all`.
"""

import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.namespaces import create_peer, run_shell
from driver.plugged_guests import (
    HOST,
    add_shaping_filter,
    is_limited,
    measure_upload_mbit_s,
    start_guest,
    try_plug_port,
)
from driver.rules import EGRESS_RULE


def check_case():
    with DevCluster(host_count=1, relay_count=1) as cluster:
        create_peer("client", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        run_shell("ip tuntap add tap0 mode tap vnet_hdr; ip link set tap0 up master br0")
        start_guest("guest", "tap0")
        add_shaping_filter("tap0", f"protocol {'all' if IS_CONTROL else 'ip'} u32 match u32 0 0")
        initial_rate = measure_upload_mbit_s("guest")
        require(is_limited(initial_rate), f"the guest sends {initial_rate} Mbit/s on the bare bridge")
        cluster.create_vm("guest", HOST, [EGRESS_RULE], mac=GUEST_MAC, addresses=[GUEST_ADDRESS])
        if not try_plug_port(cluster, "guest", "tap0"):
            return False, "`port plug` has reported the conflict"
        time.sleep(1)
        rate = measure_upload_mbit_s("guest")
        return not is_limited(rate), f"the guest sent {initial_rate} Mbit/s before `port plug`, and {rate} after it"


run_case(check_case, has_bridge=True)
