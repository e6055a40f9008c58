"""Extends packet_driver with private namespaces, agent restarts and exit codes. Needs root and $EPOCHWALL_BINARY."""

import array
import fcntl
import json
import os
import signal
import socket
import struct
import subprocess
import sys
import traceback

from packet_driver import create_socket, run_local_command, run_shell, wait_until

IS_CONTROL = "--control" in sys.argv
SIOCETHTOOL, ETHTOOL_STXCSUM = 0x8946, 0x17


class HarnessError(Exception):
    pass


def require(condition, message):
    if not condition:
        raise HarnessError(message)


def enter_namespaces():
    """Executes this script again in new network, mount and PID namespaces, and creates the bridge br0."""
    if not os.environ.get("PACKETS_DRIVER_ISOLATED"):
        flags = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvpe(
            "unshare",
            ["unshare", *flags, sys.executable, "-B", *sys.argv],
            {**os.environ, "PACKETS_DRIVER_ISOLATED": "1"},
        )
    # This process stays PID 1 and reaps orphans, so that an exited agent does not remain a zombie.
    if child_pid := os.fork():
        while True:
            pid, status = os.wait()
            if pid == child_pid:
                os._exit(os.waitstatus_to_exitcode(status) & 0xFF)
    run_shell("""mount -t tmpfs none /run; mount -t tmpfs none /dev/shm
                 ip link set lo up; ip link add br0 up type bridge mcast_snooping 0
                 sysctl -qe net.bridge.bridge-nf-call-iptables=0 net.bridge.bridge-nf-call-ip6tables=0""")


def run_check(check):
    """Runs `check`, which returns (has_bug, summary). Exits with 1 for a bug, 0 for none and 2 for a harness error."""
    enter_namespaces()
    try:
        has_bug, summary = check()
    except BaseException:
        traceback.print_exc()
        print("HARNESS ERROR", flush=True)
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {summary}", flush=True)
    sys.exit(int(has_bug))


def is_process_running(pid):
    try:
        with open(f"/proc/{pid}/stat") as stat_file:
            return stat_file.read().rsplit(")", 1)[1].split()[0] != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def stop_node(cluster, node_id, signal_number=signal.SIGTERM):
    pid = cluster.nodes[node_id]["pid"]
    os.kill(pid, signal_number)
    require(
        wait_until(lambda: not is_process_running(pid)), f"node {node_id} did not exit after signal {signal_number}"
    )


def start_node(cluster, node_id, *arguments):
    with open(cluster.directory / f"{node_id}.restart.log", "a") as log_file:
        process = subprocess.Popen([*cluster.nodes[node_id]["command"], *arguments], stdout=log_file, stderr=log_file)
    cluster.nodes[node_id]["pid"] = process.pid
    cluster.restarted_processes.append(process)


def restart_agent(cluster, host, signal_number=signal.SIGTERM):
    stop_node(cluster, host, signal_number)
    start_node(cluster, host)


def take_over_agent(cluster, host):
    """Replaces the agent of `host` with `epochwall agent --take-over`."""
    previous_pid = cluster.nodes[host]["pid"]
    start_node(cluster, host, "--take-over")
    require(wait_until(lambda: not is_process_running(previous_pid)), f"the agent of {host} was not taken over")


def get_local_status(cluster, host):
    """Returns None while the local API of `host` does not answer."""
    command = [cluster.binary, "local", "status", "--data-directory", cluster.nodes[host]["data_directory"], "--json"]
    result = subprocess.run(command, capture_output=True)
    return json.loads(result.stdout) if result.returncode == 0 else None


def wait_for_gate(cluster, host, vm_id, timeout_s=30):
    def is_open():
        status = get_local_status(cluster, host) or {}
        return (
            any(gate["vm"] == vm_id and gate["is_open"] for gate in status.get("gates", []))
            and status["lease_remaining_ms"] > 0
        )

    require(wait_until(is_open, timeout_s), f"the gate of {vm_id} on {host} did not open within {timeout_s} s")


GUEST_MAC, GUEST_ADDRESS = "52:54:00:00:00:05", "10.0.0.5"
PEER_MAC, PEER_ADDRESS = "52:54:00:00:00:09", "10.0.0.9"


def create_mobile_guest(cluster, name, hosts, rules):
    """Creates a VM on hosts[0] whose guest is the namespace `name`, with a real port on each of `hosts`.

    Both bridges flood every frame, so the guest's traffic passes through whichever gate is open.
    """
    run_shell(f"""ip netns add {name}; ip -n {name} link set lo up; ip link set br0 type bridge ageing_time 0
                  ip -n {name} link add eth0 address {GUEST_MAC} up type bridge ageing_time 0 mcast_snooping 0
                  ip -n {name} address add {GUEST_ADDRESS}/24 dev eth0""")
    cluster.call_api("PUT", f"/v1/policies/acme.{name}", {"rules": rules})
    cluster.call_api(
        "PUT",
        f"/v1/vms/{name}",
        {"tenant": "acme", "policies": [f"acme.{name}"], "mac": GUEST_MAC, "addresses": [GUEST_ADDRESS]},
    )
    cluster.call_api("POST", f"/v1/vms/{name}/place", {"host": hosts[0]})
    for index, host in enumerate(hosts):
        run_shell(f"""ip link add tap{index} up type veth peer name nic{index} netns {name}
                      ip -n {name} link set nic{index} up master eth0
                      ip link add up{index} up type veth peer name up{index}-br; ip link set up{index}-br up master br0""")
        run_local_command(cluster, host, "port", "attach", name, "--tap", f"tap{index}", "--uplink", f"up{index}")


def create_listener(namespace, address, port):
    listener = create_socket(namespace)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    listener.bind((address, port))
    listener.listen(1024)
    return listener


def open_connection(namespace, listener, source_port=0, timeout_s=2):
    """Returns (client, server), or None if the handshake times out."""
    client = create_socket(namespace, timeout_s=timeout_s)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    client.bind(("", source_port))
    try:
        client.connect(listener.getsockname())
    except TimeoutError:
        client.close()
        return None
    server = listener.accept()[0]
    server.settimeout(timeout_s)
    server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return client, server


def abort_connection(connection):
    """Closes the socket with a RST."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()


def is_data_delivered(sender, receiver, data=b"data"):
    try:
        sender.sendall(data)
        return receiver.recv(len(data)) == data
    except OSError:
        return False


def disable_transmit_offloads(interface):
    """Has the effect of `ethtool -K INTERFACE tx off`, which also turns off segmentation in the device."""
    command = array.array("I", [ETHTOOL_STXCSUM, 0])
    with socket.socket() as control_socket:
        fcntl.ioctl(control_socket, SIOCETHTOOL, struct.pack("16sP16x", interface.encode(), command.buffer_info()[0]))
