"""`port attach` refuses an unused interface, because a VXLAN interface's lower one has its index in another namespace.

Trigger: a VXLAN interface is created above an interface of the namespace `underlay`, and moved to the agent's namespace.
The VM's uplink has the same index as that lower interface.
Expected (docs/hypervisor.md: only an upper interface "of the same network namespace" counts): the port is attached.
Got: "interface uplink0 carries the traffic of interface overlay". `ip` looks the index up in the wrong namespace.
`--control` gives the uplink another index.
"""

import os
import subprocess

from driver.addresses import PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.namespaces import create_namespace, run_shell

LOWER_INDEX = 700


def check_attachment():
    with DevCluster(host_count=1) as cluster:
        create_namespace("underlay", "unused", PEER_MAC, ["198.51.100.1/24"])
        run_shell("ip tuntap add tap0 mode tap vnet_hdr; ip link set tap0 up")
        run_shell(f"ip link add uplink0 index {LOWER_INDEX + IS_CONTROL} up type veth peer name peer0")
        run_shell(
            f"""ip link add fabric index {LOWER_INDEX} up type bridge
            ip link add overlay type vxlan id 4 dev fabric remote 198.51.100.2 dstport 4789
            ip link set overlay netns {os.getpid()}""",
            "underlay",
        )
        local_options = ["--data-directory", cluster.nodes["host-0"]["data_directory"]]
        command = [cluster.binary, "port", "attach", "web", "--tap", "tap0", "--uplink", "uplink0", *local_options]
        result = subprocess.run(command, capture_output=True, text=True)
        return result.returncode != 0, f"`port attach` exited with {result.returncode}: {result.stderr.strip()}"


run_case(check_attachment, has_bridge=True)
