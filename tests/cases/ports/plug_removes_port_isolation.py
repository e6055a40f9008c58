"""A successful `port plug` of a running guest silently ends the isolation of its bridge port.

Trigger: two guests are `isolated` ports of a Linux bridge, as libvirt's `<port isolated='yes'/>` makes them. One is adopted with
`port plug`, in observe mode, as docs/adoption.md says.
Expected (docs/hypervisor.md, Ports): the uplink replaces the TAP on the bridge, and the command refuses a member whose
network that would change. It must keep the flag or refuse.
Got: exit code 0 without a warning, and the guest reaches the other isolated port.
`--control` does not plug the guest.
"""

import socket
import subprocess

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.namespaces import create_peer, create_socket, run_shell


def is_peer_reachable():
    with (
        create_socket("peer", socket.SOCK_DGRAM, timeout_s=4) as receiver,
        create_socket("guest", socket.SOCK_DGRAM) as sender,
    ):
        receiver.bind((PEER_ADDRESS, 5000))
        sender.sendto(b"data", (PEER_ADDRESS, 5000))
        try:
            return bool(receiver.recv(100))
        except TimeoutError:
            return False


def check_promise():
    with DevCluster(host_count=1, relay_count=0) as cluster:
        create_peer("guest", GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        run_shell("bridge link set dev guest-br isolated on; bridge link set dev peer-br isolated on")
        require(not is_peer_reachable(), "the bridge does not isolate the ports")
        cluster.create_vm("guest", "host-0", [], mac=GUEST_MAC, addresses=[GUEST_ADDRESS], mode="observe")
        summary = "not plugged"
        if not IS_CONTROL:
            arguments = ["--tap", "guest-br", "--bridge", "br0", "--adopt-connections", "3h"]
            command = cluster.build_local_command("host-0", "port", "plug", "guest", *arguments)
            result = subprocess.run(command, capture_output=True, text=True)
            summary = f"`port plug` exited with {result.returncode} and printed {result.stderr!r}"
        is_reachable = is_peer_reachable()
        return is_reachable, f"{summary}; the isolated peer is reachable: {is_reachable}"


run_case(check_promise, has_bridge=True)
