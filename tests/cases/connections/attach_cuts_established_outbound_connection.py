"""Attaching a running guest with --adopt-connections must keep the connections that its rules allow, and no others.

The guest has two outbound connections over an unfiltered bridge. Its only rule allows the one to port 5432.
Expected: that one delivers in both directions after the attachment and after the period, and the other does not.
--control: without the flag, both are cut. Needs root.
"""

import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.namespaces import create_bridge, create_peer, run_shell
from driver.rules import EGRESS_RULE
from driver.sockets import create_listener, is_data_delivered, open_connection

PERIOD_S = 8


def list_violations():
    create_bridge()
    with DevCluster(host_count=1, relay_count=1) as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        run_shell(f"""ip netns add vm; ip link add tap0 up master br0 type veth peer name eth0 netns vm
                      ip -n vm link set eth0 address {GUEST_MAC} up; ip -n vm address add {GUEST_ADDRESS}/24 dev eth0
                      ip link add up0 up type veth peer name up0-br; ip link set up0-br up master br0""")
        permitted, forbidden = (
            open_connection("vm", create_listener("peer", PEER_ADDRESS, port), timeout_s=5) for port in (5432, 25)
        )
        require(permitted and forbidden, "a connection did not open over the unfiltered bridge")
        rule = {**EGRESS_RULE, "protocol": "tcp", "destination_ports": 5432}
        cluster.call_api("PUT", "/v1/policies/acme.vm", {"rules": [rule]})
        specification = {"tenant": "acme", "policies": ["acme.vm"], "mac": GUEST_MAC, "addresses": [GUEST_ADDRESS]}
        cluster.call_api("PUT", "/v1/vms/vm", specification)
        cluster.call_api("POST", "/v1/vms/vm/place", {"host": "host-0"})
        run_shell("ip link set tap0 nomaster")
        flags = [] if IS_CONTROL else ["--adopt-connections", f"{PERIOD_S}s"]
        cluster.run_local_command("host-0", "port", "attach", "vm", "--tap", "tap0", "--uplink", "up0", *flags)
        end_time, violations = time.monotonic() + PERIOD_S, []
        for phase in ("after the attachment", "after the period"):
            is_open = is_data_delivered(*permitted) and is_data_delivered(*reversed(permitted))
            if is_open == IS_CONTROL:
                violations.append(f"{phase}, the connection to port 5432 delivers: {is_open}; expected {not is_open}")
            if is_data_delivered(*forbidden):
                violations.append(f"{phase}, the connection to port 25 delivers; expected a drop")
            time.sleep(max(0, end_time - time.monotonic()))
        return violations


run_case(list_violations)
