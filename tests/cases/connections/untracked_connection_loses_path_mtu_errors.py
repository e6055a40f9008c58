"""A permitted TCP connection without a table entry gets no "fragmentation needed", and hangs at its first large segment.

Trigger: a guest has a TCP connection through a router whose next link has an MTU of 1,280. The rules allow both directions with
`allow-stateless`, and the tenant changes them to `allow`. The connection has no entry, and its segments pass by their own rules.
`--ipv6` uses IPv6 and Packet Too Big. `--unplace` keeps `allow` throughout, and loses the entry by unplacing and placing the VM.
Expected (docs/packets.md, ICMP errors; docs/promises.md, P6): an error passes if it quotes a permitted connection, and a
change that permits a connection does not cut it. Small segments still pass, and the error did pass under the narrower rules.
Got: each error is dropped as `no_matching_rule`, and the guest retransmits its full segments without end.
`--control` makes no change.
"""

import socket
import sys

from driver.addresses import GUEST_MAC, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import create_guest
from driver.namespaces import create_peer, create_socket, run_shell

IS_UNPLACED, IS_IPV6 = "--unplace" in sys.argv, "--ipv6" in sys.argv
FAMILY, SERVER_ADDRESS = (socket.AF_INET6, "fd01::2") if IS_IPV6 else (socket.AF_INET, "10.1.0.2")
PAYLOAD_BYTES = 20_000


def build_rules(action):
    return [
        {"id": direction, "priority": 1, "direction": direction, "action": action, "protocol": "tcp"}
        for direction in ("ingress", "egress")
    ]


def create_network():
    create_peer("router", PEER_MAC, ["10.0.0.9/24", "fd00::9/64"])
    run_shell("""ip netns add server
                 ip -n router link add eth1 mtu 1280 up type veth peer name eth0 mtu 1500 netns server
                 ip -n router address add 10.1.0.1/24 dev eth1; ip -n router address add fd01::1/64 dev eth1 nodad
                 ip -n server link set eth0 up
                 ip -n server address add 10.1.0.2/24 dev eth0; ip -n server address add fd01::2/64 dev eth0 nodad
                 ip -n server route add default via 10.1.0.1; ip -n server route add default via fd01::1
                 ip -n guest route add default via 10.0.0.9; ip -n guest route add default via fd00::9""")
    run_shell("sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1", "router")


def count_received_bytes(connection, expected_count):
    count = 0
    try:
        while count < expected_count:
            count += len(connection.recv(65536))
    except TimeoutError:
        pass
    return count


def check_promise():
    with DevCluster(host_count=1, relay_count=0) as cluster:
        rules = build_rules("allow" if IS_UNPLACED else "allow-stateless")
        create_guest(cluster, "guest", "host-0", rules, GUEST_MAC, ["10.0.0.5/24", "fd00::5/64"])
        create_network()
        listener = create_socket("server", family=FAMILY, timeout_s=10)
        listener.bind((SERVER_ADDRESS, 5000))
        listener.listen()
        client = create_socket("guest", family=FAMILY, timeout_s=15)
        client.connect((SERVER_ADDRESS, 5000))
        server = listener.accept()[0]
        server.settimeout(15)
        if IS_CONTROL:
            pass
        elif IS_UNPLACED:
            epoch = cluster.call_api("GET", "/v1/vms/guest")["latest_epoch"]
            epoch = cluster.call_api("POST", "/v1/vms/guest/unplace", {"expected_epoch": epoch})["epoch"]
            cluster.call_api("POST", "/v1/vms/guest/place", {"host": "host-0", "expected_epoch": epoch})
        else:
            cluster.call_api("PUT", "/v1/policies/acme.guest", {"rules": build_rules("allow")})
        for sender, receiver in [(client, server), (server, client)]:
            sender.sendall(b"small")
            require(count_received_bytes(receiver, 5) == 5, "a small segment does not pass")
        client.sendall(bytes(PAYLOAD_BYTES))
        count = count_received_bytes(server, PAYLOAD_BYTES)
        dropped = cluster.call_api("GET", "/v1/vms/guest/drops")["ingress"]
        return count < PAYLOAD_BYTES, f"{count} of {PAYLOAD_BYTES} bytes arrived within 15 s; ingress: {dropped}"


run_case(check_promise, has_bridge=True)
