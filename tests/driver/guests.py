"""Network namespaces as the guests of VMs, behind real ports."""

import array
import fcntl
import socket
import struct
import subprocess

from driver.addresses import GUEST_ADDRESS, GUEST_MAC
from driver.errors import require
from driver.namespaces import create_namespace, create_uplink, run_shell
from driver.rules import ECHO_RULE
from driver.sockets import is_guest_reachable, start_echo_server

SIOCETHTOOL, ETHTOOL_STXCSUM = 0x8946, 0x17


def create_guest(cluster, name, host, rules, mac, addresses, **specification):
    """Creates a VM whose guest is the namespace `name`, connected to br0 through a real port."""
    create_namespace(name, f"{name}-tap", mac, addresses)
    create_uplink(f"{name}-up", f"{name}-br")
    addresses = [address.split("/")[0] for address in addresses]
    cluster.create_vm(name, host, rules, mac=mac, addresses=addresses, **specification)
    cluster.run_local_command(host, "port", "attach", name, "--tap", f"{name}-tap", "--uplink", f"{name}-up")


def create_mobile_guest(cluster, name, hosts, rules):
    """Creates a VM on hosts[0] whose guest is the namespace `name`, with a real port on each of `hosts`.

    Both bridges flood every frame, so the guest's traffic passes through whichever gate is open.
    """
    run_shell(f"""ip netns add {name}; ip -n {name} link set lo up; ip link set br0 type bridge ageing_time 0
                  ip -n {name} link add eth0 address {GUEST_MAC} up type bridge ageing_time 0 mcast_snooping 0
                  ip -n {name} address add {GUEST_ADDRESS}/24 dev eth0""")
    cluster.create_vm(name, hosts[0], rules, mac=GUEST_MAC, addresses=[GUEST_ADDRESS])
    for index, host in enumerate(hosts):
        run_shell(f"""ip link add tap{index} up type veth peer name nic{index} netns {name}
                      ip -n {name} link set nic{index} up master eth0""")
        create_uplink(f"up{index}")
        cluster.run_local_command(host, "port", "attach", name, "--tap", f"tap{index}", "--uplink", f"up{index}")


def disable_transmit_offloads(interface):
    """Has the effect of `ethtool -K INTERFACE tx off`, which also turns off segmentation in the device."""
    command = array.array("I", [ETHTOOL_STXCSUM, 0])
    with socket.socket() as control_socket:
        fcntl.ioctl(control_socket, SIOCETHTOOL, struct.pack("16sP16x", interface.encode(), command.buffer_info()[0]))


def start_echo_guest(testbed, vm, host, mac="02:00:00:00:00:09", address="10.0.0.9"):
    """Creates a VM whose guest is a namespace on a kernel port, and that echoes one message per connection."""
    create_guest(testbed.cluster, vm, host, [ECHO_RULE], mac, [f"{address}/24"])
    start_echo_server(vm)
    require(is_guest_reachable(address=address), f"{vm} does not answer at the start")
    return address


def run_port_command(cluster, *arguments):
    """Returns the exit code of `epochwall port` on host-0."""
    local_options = ["--data-directory", cluster.nodes["host-0"]["data_directory"]]
    return subprocess.run([cluster.binary, "port", *arguments, *local_options]).returncode
