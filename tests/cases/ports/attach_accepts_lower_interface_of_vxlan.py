"""`port attach` accepts the interface below a VXLAN device that has the host's address.

Trigger: `fabric` has no address, and is the `dev` of a VXLAN device whose endpoint address is on `lo`.
Expected (docs/hypervisor.md, "lies below a VLAN or a similar interface"): a refusal.
Got: exit code 0, and the host is unreachable, also after `port detach`.
`--control` also puts a macvlan device above `fabric`, which the check sees.
"""

import socket

from driver.addresses import PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import run_port_command
from driver.namespaces import create_namespace, run_shell
from driver.sockets import open_connection

HOST_ADDRESS, ROUTER_ADDRESS = "192.0.2.10", "192.0.2.1"


def is_host_reachable(listener):
    return open_connection("router", listener, timeout_s=1.5) is not None


def check_attachment():
    with DevCluster(host_count=1) as cluster:
        attachment = ["attach", "web", "--tap", "tap0", "--uplink", "fabric"]
        run_shell("ip tuntap add tap0 mode tap vnet_hdr; ip link set tap0 up")
        create_namespace("router", "fabric", PEER_MAC, ["198.51.100.1/24"])
        run_shell(f"""ip address add 198.51.100.10/32 dev lo; ip route add 198.51.100.1 dev fabric
            ip link add management up type vxlan id 4 dev fabric local 198.51.100.10 remote 198.51.100.1 dstport 4789
            ip address add {HOST_ADDRESS}/24 dev management""")
        run_shell(
            f"""ip link add overlay up type vxlan id 4 local 198.51.100.1 remote 198.51.100.10 dstport 4789
            ip address add {ROUTER_ADDRESS}/24 dev overlay""",
            "router",
        )
        if IS_CONTROL:
            run_shell("ip link add upper link fabric type macvlan")
        listener = socket.create_server((HOST_ADDRESS, 22))
        require(is_host_reachable(listener), "the host is unreachable before the attachment")
        exit_code = run_port_command(cluster, *attachment)
        is_reachable = is_host_reachable(listener)
        run_port_command(cluster, "detach", "web")
        return not is_reachable, (
            f"`port attach` exited with {exit_code}; the host is reachable: {is_reachable}; "
            f"after `port detach`: {is_host_reachable(listener)}"
        )


run_case(check_attachment, has_bridge=True)
