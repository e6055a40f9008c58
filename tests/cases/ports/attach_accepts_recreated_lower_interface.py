"""`port attach` skips the check for upper interfaces if the port has a record with the same interface names.

Trigger: a port's uplink is deleted, a new interface gets its name, and the host's address is on a macvlan device above that.
The operator repeats `port attach`, as docs/hypervisor.md says to do after recreating an interface.
Expected (docs/hypervisor.md): a refusal. Got: exit code 0, and the host is unreachable, also after `port detach`.
`--control` detaches the old port first.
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
        run_shell("ip link add fabric up type veth peer name fabric-br")
        require(run_port_command(cluster, *attachment) == 0, "the first attachment failed")
        if IS_CONTROL:
            run_port_command(cluster, "detach", "web")
        run_shell("ip link delete fabric")
        create_namespace("router", "fabric", PEER_MAC, [f"{ROUTER_ADDRESS}/24"])
        run_shell(f"""ip link add management link fabric up type macvlan mode bridge
            ip address add {HOST_ADDRESS}/24 dev management""")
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
