"""`port attach` accepts an interface that carries the host's address through an upper device, and cuts the host off for good.

Trigger: the host's address is on a macvlan device above `fabric`, as it would be on a VLAN device above a NIC or a bond.
An operator names `fabric` as a port's uplink.
Expected (docs/hypervisor.md): a refusal, as for an interface that has the address itself or is a port of a bridge.
Got: exit code 0. The ingress filter drops all of the host's traffic, also after `port detach`.
`--control` puts the address on `fabric` itself.
"""

import socket
import subprocess

from driver.addresses import PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.namespaces import create_namespace, run_shell
from driver.sockets import open_connection

HOST_ADDRESS, ROUTER_ADDRESS = "192.0.2.10", "192.0.2.1"


def is_host_reachable(listener):
    return open_connection("router", listener, timeout_s=1.5) is not None


def check_attachment():
    with DevCluster(host_count=1) as cluster:
        create_namespace("router", "fabric", PEER_MAC, [f"{ROUTER_ADDRESS}/24"])
        run_shell(f"""ip tuntap add tap0 mode tap vnet_hdr; ip link set tap0 up
            ip link add management link fabric up type macvlan mode bridge
            ip address add {HOST_ADDRESS}/24 dev {"fabric" if IS_CONTROL else "management"}""")
        listener = socket.create_server((HOST_ADDRESS, 22))
        require(is_host_reachable(listener), "the host is unreachable before the attachment")
        local_options = ["--data-directory", cluster.nodes["host-0"]["data_directory"]]
        attachment = ["port", "attach", "web", "--tap", "tap0", "--uplink", "fabric"]
        result = subprocess.run([cluster.binary, *attachment, *local_options], capture_output=True, text=True)
        exit_code, reason = result.returncode, "has the host's address" if IS_CONTROL else "carries the traffic"
        require(exit_code == 0 or reason in result.stderr, f"refused for another reason: {result.stderr}")
        is_reachable = is_host_reachable(listener)
        subprocess.run([cluster.binary, "port", "detach", "web", *local_options])
        return not is_reachable, (
            f"`port attach` exited with {exit_code}; the host is reachable: {is_reachable}; "
            f"after `port detach`: {is_host_reachable(listener)}"
        )


run_case(check_attachment, has_bridge=True)
