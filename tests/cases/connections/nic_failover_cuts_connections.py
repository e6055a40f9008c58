"""A failover between two NICs on one network must not cut the guest's outbound connections.

Two NICs of a VM declare the same MAC, address and `network`, and their uplinks are on one bridge, as for an active-backup bond.
The rules allow all egress. The guest connects through the first NIC, and then fails over to the second.
Expected: the peer's data still arrives.
--control: no failover. Needs root.
"""

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import create_mobile_guest
from driver.namespaces import create_bridge, create_peer, run_shell
from driver.rules import EGRESS_RULE
from driver.sockets import create_listener, is_data_delivered, open_connection

SECOND_NIC = {"id": "backup", "mac": GUEST_MAC, "addresses": [GUEST_ADDRESS], "network": "bond"}


def list_violations():
    create_bridge()
    with DevCluster(host_count=1, relay_count=1) as cluster:
        # The guest's eth0 is a bridge with one port at a time, which has the effect of an active-backup bond.
        create_mobile_guest(cluster, "vm", ["host-0"], [EGRESS_RULE])
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        cluster.call_api("PATCH", "/v1/vms/vm", {"network": "bond", "additional_nics": [SECOND_NIC]})
        run_shell("""ip link add tap1 up type veth peer name nic1 netns vm; ip -n vm link set nic1 up
                     ip link add up1 up type veth peer name up1-br; ip link set up1-br up master br0""")
        cluster.run_local_command(
            "host-0", "port", "attach", "vm", "--nic", "backup", "--tap", "tap1", "--uplink", "up1"
        )
        listener = create_listener("peer", PEER_ADDRESS, 5432)
        sockets = open_connection("vm", listener, timeout_s=5)
        require(sockets and is_data_delivered(*reversed(sockets)), "the connection carried no data before the failover")
        if not IS_CONTROL:
            run_shell("ip link set nic0 nomaster; ip link set nic1 master eth0", "vm")
        require(open_connection("vm", listener, timeout_s=5), "a new connection did not open after the failover")
        if is_data_delivered(*reversed(sockets)):
            return []
        return ["the peer's data did not arrive within 5 s of the failover; expected delivery"]


run_case(list_violations)
