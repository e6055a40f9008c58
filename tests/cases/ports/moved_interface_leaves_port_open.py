"""A guest's interface that leaves the host's network namespace and returns passes nothing, while its port says `open`.

Trigger: a plugged interface is moved to another network namespace, as a container runtime does, is moved back and set up.
It keeps its index. The operator repeats `port plug`, which exits with 0.
Expected (docs/hypervisor.md, Ports and Port state): frames pass in the state `open`, and a repeated `port plug` completes the port.
Got: the state is `open`, and no frame passes.
`--control` only sets the interface down and up.
"""

import socket

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.namespaces import create_namespace, create_peer, create_socket, run_shell
from driver.rules import EGRESS_RULE
from driver.waiting import wait_until


def is_datagram_delivered(receiver):
    with create_socket("guest", socket.SOCK_DGRAM) as sender:
        sender.sendto(b"data", (PEER_ADDRESS, 5000))
    try:
        return bool(receiver.recv(100))
    except TimeoutError:
        return False


def check_promise():
    with DevCluster(host_count=1, relay_count=0) as cluster:
        create_namespace("guest", "guest-tap", GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        receiver = create_socket("peer", socket.SOCK_DGRAM, timeout_s=0.5)
        receiver.bind((PEER_ADDRESS, 5000))
        cluster.create_vm("guest", "host-0", [EGRESS_RULE], mac=GUEST_MAC, addresses=[GUEST_ADDRESS])
        plug_port = lambda: cluster.run_local_command(
            "host-0", "port", "plug", "guest", "--tap", "guest-tap", "--bridge", "br0"
        )
        is_connected = lambda: wait_until(lambda: is_datagram_delivered(receiver), 8) is not None
        plug_port()
        require(is_connected(), "the port passes nothing at the start")
        if IS_CONTROL:
            run_shell("ip link set guest-tap down; ip link set guest-tap up")
        else:
            run_shell("""ip netns add other; ip link set guest-tap netns other
                         ip -n other link set guest-tap netns $$; ip link set guest-tap up""")
        plug_port()
        is_working = is_connected()
        state = cluster.call_api("GET", "/v1/vms/guest/ports")
        return not is_working and "'open'" in str(state), f"frames pass: {is_working}; ports: {state}"


run_case(check_promise, has_bridge=True)
