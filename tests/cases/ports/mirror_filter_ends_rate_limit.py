#!/usr/bin/env python3
"""A port mirror on a plugged TAP ends the guest's outbound limit.

Trigger: a plugged TAP has a match-all ingress filter that shapes. The operator adds a match-all filter before it, which mirrors to a
capture interface and continues the classification.
Expected (docs/hypervisor.md, Bandwidth limits): the limit works on a plugged TAP, as it does on a bare bridge.
Got: the agent replaces the limit's action on the uplink by the mirror's, and the guest sends without a limit.
--control: the TAP is on the bridge without a port.
"""

import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.namespaces import create_peer, run_shell
from driver.plugged_guests import HOST, add_shaping_filter, is_limited, measure_upload_mbit_s, plug_port, start_guest
from driver.rules import EGRESS_RULE


def check_case():
    with DevCluster(host_count=1, relay_count=1) as cluster:
        create_peer("client", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        cluster.create_vm("guest", HOST, [EGRESS_RULE], mac=GUEST_MAC, addresses=[GUEST_ADDRESS])
        run_shell("ip tuntap add tap0 mode tap vnet_hdr; ip link set tap0 up master br0")
        if not IS_CONTROL:
            plug_port(cluster, "guest", "tap0")
        start_guest("guest", "tap0")
        add_shaping_filter("tap0")
        time.sleep(1)
        initial_rate = measure_upload_mbit_s("guest")
        require(is_limited(initial_rate), f"the guest sends {initial_rate} Mbit/s without the mirror")
        mirror_action = "action mirred egress mirror dev mirror continue"
        run_shell(f"""ip link add mirror up type veth peer name capture; ip link set capture up
                      tc filter add dev tap0 ingress pref 1 protocol all u32 match u32 0 0 {mirror_action}""")
        time.sleep(1)
        rate = measure_upload_mbit_s("guest")
        return not is_limited(rate), f"the guest sent {initial_rate} Mbit/s without the mirror, and {rate} with it"


run_case(check_case, has_bridge=True)
