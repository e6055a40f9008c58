"""Starts a cluster on loopback, and sends it probe frames or real packets. Needs $EPOCHWALL_BINARY."""

import collections
import contextlib
import ctypes
import ipaddress
import itertools
import json
import os
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

INGRESS, EGRESS = 0, 1
SYN, ACK = 0x02, 0x10
VM_ADDRESS = "10.0.0.5"
TAGS = itertools.count(1)


def build_binary():
    return os.environ["EPOCHWALL_BINARY"]


def report_result(failures, figure):
    print("; ".join([*failures, figure]))
    sys.exit(1 if failures else 0)


def compute_checksum(data):
    data += b"\0" * (len(data) % 2)
    total = sum(struct.unpack(f"!{len(data) // 2}H", data))
    while total >> 16:
        total = (total & 0xFFFF) + (total >> 16)
    return struct.pack("!H", ~total & 0xFFFF)


def build_frame(source, destination, protocol, payload, identification=0, fragment_field=0):
    source, destination = ipaddress.ip_address(source), ipaddress.ip_address(destination)
    addresses = source.packed + destination.packed
    if source.version == 6:
        ether_type, header = 0x86DD, struct.pack("!IHBB", 6 << 28, len(payload), protocol, 64) + addresses
    else:
        start = struct.pack("!BBHHHBB", 0x45, 0, 20 + len(payload), identification, fragment_field, 64, protocol)
        ether_type, header = 0x0800, start + compute_checksum(start + addresses) + addresses
    return bytes.fromhex("020000000001020000000002") + struct.pack("!H", ether_type) + header + payload


def build_tcp_segment(source, destination, source_port, destination_port, flags, sequence=1000, acknowledgement=0):
    start = struct.pack("!HHIIBBH", source_port, destination_port, sequence, acknowledgement, 0x50, flags, 65535)
    addresses = ipaddress.ip_address(source).packed + ipaddress.ip_address(destination).packed
    return start + compute_checksum(addresses + struct.pack("!HH", 6, 20) + start) + b"\0\0"


def build_tcp_frame(source, destination, source_port, destination_port, flags=SYN, sequence=1000, acknowledgement=0):
    segment = build_tcp_segment(source, destination, source_port, destination_port, flags, sequence, acknowledgement)
    return build_frame(source, destination, 6, segment)


def build_rule(rule_id, port, action="allow-stateless", direction="ingress", protocol="tcp", **fields):
    return {
        "id": rule_id,
        "priority": 10,
        "direction": direction,
        "action": action,
        "protocol": protocol,
        "destination_ports": str(port),
        **fields,
    }


class Cluster:
    def __init__(self, directory):
        description = json.loads((Path(directory) / "cluster.json").read_text())
        self.api_urls, self.token = [url.rstrip("/") for url in description["api"]], description["token"]
        self.nodes = {str(node["id"]): node for node in description["nodes"]}
        self.restarted_processes = []
        context = ssl.create_default_context(cafile=description["ca_file"])
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )

    def send_request(self, method, path, body=None, timeout=40, api_index=0, idempotency_key=None):
        """Returns (status, body). Status 0 means that the outcome is unknown."""
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        headers["Epochwall-Unknown-State"] = "true"
        if idempotency_key:
            headers["Idempotency-Key"] = idempotency_key
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(
            self.api_urls[api_index % len(self.api_urls)] + path, data, headers, method=method
        )
        try:
            with self.opener.open(request, timeout=timeout) as response:
                return response.status, json.loads(response.read() or "{}")
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return 0, str(error)

    def call_api(self, method, path, body=None):
        status, reply = self.send_request(method, path, body)
        if status != 200:
            sys.exit(f"{method} {path} returned {status}: {reply}")
        return reply

    def create_vm(self, vm_id, host, rules):
        self.call_api("PUT", f"/v1/policies/acme.{vm_id}", {"rules": rules})
        self.call_api("PUT", f"/v1/vms/{vm_id}", {"tenant": "acme", "policies": [f"acme.{vm_id}"]})
        self.call_api("POST", f"/v1/vms/{vm_id}/place", {"host": host})

    def migrate_vm(self, vm_id, target):
        epoch = self.call_api("POST", f"/v1/vms/{vm_id}/migration", {"target": target})["epoch"]
        self.call_api("POST", f"/v1/vms/{vm_id}/migration/cutover", {"epoch": epoch})

    def get_probe_address(self, host):
        address, port = self.nodes[host]["probe_address"].rsplit(":", 1)
        return address, int(port)

    def send_probe(self, probe_socket, host, vm_id, frame, direction=INGRESS):
        tag = next(TAGS)
        header = struct.pack("!QBB", tag, direction, len(vm_id)) + vm_id.encode()
        probe_socket.sendto(header + frame, self.get_probe_address(host))
        return tag

    def is_forwarded(self, host, vm_id, frame, direction=INGRESS):
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
            probe_socket.settimeout(1)
            self.send_probe(probe_socket, host, vm_id, frame, direction)
            try:
                return probe_socket.recv(2048)[8] == 0
            except TimeoutError:
                return False

    def list_nodes(self, role):
        return [node_id for node_id, node in self.nodes.items() if node["role"] == role]

    def find_leader(self):
        for api_index in range(20):
            status, reply = self.send_request("GET", "/v1/cluster", timeout=1, api_index=api_index)
            if status == 200 and reply.get("leader") is not None:
                return str(reply["leader"])
            time.sleep(0.5)
        sys.exit("no leader after 20 attempts")

    def signal_node(self, node_id, signal_number):
        os.kill(self.nodes[node_id]["pid"], signal_number)

    def restart_node(self, node_id):
        process = subprocess.Popen(self.nodes[node_id]["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.nodes[node_id]["pid"] = process.pid
        self.restarted_processes.append(process)


@contextlib.contextmanager
def start_cluster(host_count=4, relay_count=2):
    binary = build_binary()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        subprocess.run(
            [
                binary,
                "dev",
                "up",
                "--dir",
                directory,
                "--stores",
                "3",
                "--relays",
                str(relay_count),
                "--hosts",
                str(host_count),
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        cluster = Cluster(directory)
        try:
            yield cluster
        finally:
            for process in cluster.restarted_processes:
                process.send_signal(signal.SIGKILL)
                process.wait()
            subprocess.run([binary, "dev", "down", "--dir", directory], stdout=subprocess.DEVNULL)


FIN, RST = 0x01, 0x04
TCP, UDP = 6, 17
PEER_ADDRESS = "198.18.0.1"
EGRESS_RULE = {"id": "egress", "priority": 20, "direction": "egress", "action": "allow"}
VERDICT_NAMES = (
    "forwarded gate_closed lease_expired denied_by_rule no_matching_rule connection_revoked table_full truncated "
    "inconsistent_length malformed_header vlan_tag unknown_ether_type source_route extension_chain_too_long "
    "invalid_tcp_flags spoofed_mac spoofed_address identity_undeclared guest_server_message invalid_fragment "
    "overlapping_fragment missing_first_fragment invalid_offload transmit_failed origin_pinned"
).split()
CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)


@contextlib.contextmanager
def start_configured_cluster(*arguments, host_count=2, relay_count=2):
    """Like start_cluster, and appends `arguments` to `epochwall dev up`."""
    binary = build_binary()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        subprocess.run(
            [
                binary,
                "dev",
                "up",
                "--dir",
                directory,
                "--hosts",
                str(host_count),
                "--relays",
                str(relay_count),
                *arguments,
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        cluster = Cluster(directory)
        cluster.binary, cluster.directory = binary, Path(directory)
        try:
            yield cluster
        finally:
            for process in cluster.restarted_processes:
                process.kill()
                process.wait()
            subprocess.run([binary, "dev", "down", "--dir", directory], stdout=subprocess.DEVNULL)


def build_udp_frame(source, destination, source_port, destination_port, payload=b"data"):
    return build_frame(
        source, destination, UDP, struct.pack("!HHHH", source_port, destination_port, 8 + len(payload), 0) + payload
    )


def get_verdicts(cluster, host, vm_id, packets, window_size=64):
    """Returns the verdict name of each (frame, direction) in `packets`, with at most `window_size` unanswered probes."""
    verdicts, packets = [], iter(packets)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
        probe_socket.settimeout(2)
        while window := list(itertools.islice(packets, window_size)):
            tags = [cluster.send_probe(probe_socket, host, vm_id, frame, direction) for frame, direction in window]
            replies = {}
            with contextlib.suppress(TimeoutError):
                while len(replies) < len(tags):
                    tag, verdict = struct.unpack_from("!QB", probe_socket.recv(64))
                    replies[tag] = VERDICT_NAMES[verdict]
            verdicts += [replies.get(tag, "no_reply") for tag in tags]
    return verdicts


def get_verdict(cluster, host, vm_id, frame, direction=INGRESS):
    return get_verdicts(cluster, host, vm_id, [(frame, direction)])[0]


def build_handshake(client, server, client_port, server_port, direction=INGRESS):
    """Returns the packets of a handshake whose SYN travels in `direction`. The next sequence numbers are 1001 and 5001."""
    return [
        (build_tcp_frame(client, server, client_port, server_port), direction),
        (build_tcp_frame(server, client, server_port, client_port, SYN | ACK, 5000, 1001), 1 - direction),
        (build_tcp_frame(client, server, client_port, server_port, ACK, 1001, 5001), direction),
    ]


def run_local_command(cluster, host, *arguments):
    command = [cluster.binary, *arguments, "--data-directory", cluster.nodes[host]["data_directory"], "--json"]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout or "{}")


def wait_until(condition, timeout_s=20):
    """Returns whether `condition` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def run_shell(script, namespace=None):
    prefix = ["ip", "netns", "exec", namespace] if namespace else []
    return subprocess.run([*prefix, "sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True).stdout


def enter_private_network():
    """Moves this process to new network and mount namespaces, with the bridge br0. Needs root."""
    if LIBC.unshare(CLONE_NEWNET | CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET | CLONE_NEWNS) failed")
    run_shell("""mount --make-rprivate /; mount -t tmpfs none /run; mount -t tmpfs none /dev/shm
                 ip link set lo up; ip link add br0 up type bridge mcast_snooping 0
                 sysctl -qe net.bridge.bridge-nf-call-iptables=0 net.bridge.bridge-nf-call-ip6tables=0""")


def create_namespace(name, host_interface, mac, addresses):
    """Creates the namespace `name`, whose eth0 is the veth peer of `host_interface`."""
    run_shell(f"""ip netns add {name}; ip -n {name} link set lo up
                  ip link add {host_interface} up type veth peer name eth0 address {mac} netns {name}
                  ip -n {name} link set eth0 up""")
    for address in addresses:
        run_shell(f"ip -n {name} address add {address} dev eth0" + (" nodad" if ":" in address else ""))


def create_peer(name, mac, addresses):
    """Creates an unfiltered machine on br0."""
    create_namespace(name, f"{name}-br", mac, addresses)
    run_shell(f"ip link set {name}-br master br0")


def create_guest(cluster, name, host, rules, mac, addresses, **specification):
    """Creates a VM whose guest is the namespace `name`, connected to br0 through a real port."""
    create_namespace(name, f"{name}-tap", mac, addresses)
    run_shell(f"ip link add {name}-up up type veth peer name {name}-br; ip link set {name}-br up master br0")
    cluster.call_api("PUT", f"/v1/policies/acme.{name}", {"rules": rules})
    cluster.call_api(
        "PUT",
        f"/v1/vms/{name}",
        {
            "tenant": "acme",
            "policies": [f"acme.{name}"],
            "mac": mac,
            "addresses": [address.split("/")[0] for address in addresses],
            **specification,
        },
    )
    cluster.call_api("POST", f"/v1/vms/{name}/place", {"host": host})
    run_local_command(cluster, host, "port", "attach", name, "--tap", f"{name}-tap", "--uplink", f"{name}-up")


def create_socket(namespace, kind=socket.SOCK_STREAM, family=socket.AF_INET, timeout_s=2):
    with open("/proc/thread-self/ns/net") as original, open(f"/run/netns/{namespace}") as target:
        if LIBC.setns(target.fileno(), CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), f"setns({namespace}) failed")
        try:
            created = socket.socket(family, kind)
        finally:
            LIBC.setns(original.fileno(), CLONE_NEWNET)
    created.settimeout(timeout_s)
    return created
