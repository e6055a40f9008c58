"""A port between two interfaces loses the UDP frames that the kernel has merged with verified checksums.

Trigger: the bridge's NIC has `rx-gro-list on`, so it merges a burst into one frame without a deferred checksum. A peer sends
bursts of 40 UDP datagrams to a guest whose rule allows them.
Expected (docs/packets.md, Ports): segmentation offloads stay on, and each permitted packet arrives.
Got: none of a burst arrives. The filter forwards the merged frame, and the port counts it in `transmit_errors`.
`--control` uses GRO without `rx-gro-list`, and `--unfiltered` puts the guest on the bridge without a port.
"""

import contextlib
import os
import socket
import sys

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.guests import create_guest
from driver.namespaces import create_peer, create_socket, run_shell
from testbed.open_vswitch import ROOT, unpack_packages

IS_UNFILTERED, ENDPOINT = "--unfiltered" in sys.argv, (GUEST_ADDRESS, 5000)
BURST_COUNT, BURST_SIZE = 5, 40


def transfer_datagrams():
    """Returns the received and the sent count."""
    receiver, sender = (
        create_socket("guest", socket.SOCK_DGRAM, timeout_s=0.5),
        create_socket("peer", socket.SOCK_DGRAM),
    )
    receiver.bind(ENDPOINT)
    sender.connect(ENDPOINT)
    sender.send(b"first")
    receiver.settimeout(5)
    receiver.recv(2000)
    receiver.settimeout(0.5)
    count = 0
    for _ in range(BURST_COUNT):
        for _ in range(BURST_SIZE):
            sender.send(bytes(1000))
        with contextlib.suppress(TimeoutError):
            while receiver.recv(2000):
                count += 1
    return count, BURST_COUNT * BURST_SIZE


def check_promise():
    with DevCluster(host_count=1, relay_count=0) as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        if IS_UNFILTERED:
            create_peer("guest", GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        else:
            rule = {"id": "all", "priority": 1, "direction": "ingress", "action": "allow"}
            create_guest(cluster, "guest", "host-0", [rule], GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        # Like a physical NIC's interrupt moderation, the timeout lets a burst meet in one poll.
        run_shell(f"""ip netns exec peer ethtool -K eth0 tx off >/dev/null
                      ethtool -K peer-br gro on rx-udp-gro-forwarding on rx-gro-list {"off" if IS_CONTROL else "on"}
                      mount -t sysfs sysfs /sys; echo 2000000 > /sys/class/net/peer-br/gro_flush_timeout""")
        count, expected_count = transfer_datagrams()
        errors = [port["transmit_errors"] for port in cluster.run_local_command("host-0", "port", "list")]
        return count < expected_count, f"{count} of {expected_count} datagrams arrived; transmit_errors: {errors}"


unpack_packages()
# The package has ethtool there.
os.environ["PATH"] += f":{ROOT}/sbin"
run_case(check_promise, has_bridge=True)
