"""Shared functions of the API scripts. Needs `fault_driver.py` on PYTHONPATH, and $EPOCHWALL_BINARY."""

import argparse
import concurrent.futures
import contextlib
import socket
import struct
import sys
import threading
import time
import traceback

from fault_driver import CLIENT_PORT, FORWARDED, INGRESS, Cluster, build_rule, enter_namespaces, get_address

GROUP_COUNT, POLICY_COUNT = 8192, 16


def run_script(check_promise):
    """Calls `check_promise(is_control)`, which returns (has_bug, summary). Exits with 1 for the bug, and 2 for a harness error."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="leave out the trigger")
    is_control = parser.parse_args().control
    enter_namespaces()
    try:
        has_bug, summary = check_promise(is_control)
    except Exception:
        traceback.print_exc()
        print("HARNESS ERROR")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {summary}")
    sys.exit(1 if has_bug else 0)


def require(condition, message):
    if not condition:
        raise RuntimeError(message)


def create_token(cluster, token_id, role, tenant=None):
    """Returns the secret."""
    body = {"id": token_id, "role": role, **({"tenant": tenant} if tenant else {})}
    return cluster.call_api("POST", "/v1/tokens", body)["secret"]


def build_client_command(cluster, *arguments, token=None, urls=None):
    urls = urls or [f"https://{get_address(store)}:{CLIENT_PORT}" for store in cluster.stores]
    connection = [
        "--api",
        ",".join(urls),
        "--ca-file",
        cluster.certificates / "ca.pem",
        "--token",
        token or cluster.token,
    ]
    return list(map(str, [cluster.binary, *arguments, *connection]))


def is_forwarded_from(host, vm, source, destination, destination_port, source_port=40000):
    """Sends one ingress UDP frame to the probe port of `host`. Returns None without a reply."""
    packet = struct.pack(
        "!BBHHHBBH4s4sHHHH",
        0x45,
        0,
        28,
        0,
        0,
        64,
        17,
        0,
        socket.inet_aton(source),
        socket.inet_aton(destination),
        source_port,
        destination_port,
        8,
        0,
    )
    request = (
        struct.pack("!QBB", 1, INGRESS, len(vm)) + vm.encode() + bytes.fromhex("0200000000010200000000020800") + packet
    )
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
        probe_socket.settimeout(0.5)
        probe_socket.sendto(request, (get_address(host), CLIENT_PORT))
        try:
            return struct.unpack("!QBQQ", probe_socket.recv(64))[1] == FORWARDED
        except OSError:
            return None


def create_group_scenario(cluster):
    """Places `client` (10.0.0.7, in the group acme.admin) on host-0, and `server` on host-1, which admits that group to port 22."""
    rule = {
        "id": "ssh",
        "priority": 1,
        "direction": "ingress",
        "action": "allow",
        "protocol": "udp",
        "destination_ports": "22",
        "source_group": "acme.admin",
    }
    cluster.call_api("PUT", "/v1/policies/acme.admin", {"rules": []})
    cluster.call_api("PUT", "/v1/policies/acme.server", {"rules": [rule]})
    for vm, policy, address, host in [
        ("client", "acme.admin", "10.0.0.7", "host-0"),
        ("server", "acme.server", "10.0.0.5", "host-1"),
    ]:
        cluster.call_api("PUT", f"/v1/vms/{vm}", {"tenant": "acme", "policies": [policy], "addresses": [address]})
        cluster.call_api("POST", f"/v1/vms/{vm}/place", {"host": host})
    require(is_group_member_admitted(40000), "host-1 does not forward from 10.0.0.7 before the trigger")


def is_group_member_admitted(source_port):
    return is_forwarded_from("host-1", "server", "10.0.0.7", "10.0.0.5", 22, source_port)


class Proxy:
    """A TCP proxy to one store node's API. It listens on that node's address, so that the node's certificate is valid for it."""

    def __init__(self, store, delay_seconds):
        self.target, self.delay_seconds = (get_address(store), CLIENT_PORT), delay_seconds
        self.listener = socket.create_server((get_address(store), 0))
        self.url = f"https://{get_address(store)}:{self.listener.getsockname()[1]}"

    def accept_connections(self):
        while True:
            client, server = self.listener.accept()[0], socket.create_connection(self.target)
            for source, destination in [(client, server), (server, client)]:
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_stream, args=(source, destination), daemon=True).start()

    def copy_stream(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                time.sleep(self.delay_seconds)
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)


def start_proxy(store, delay_seconds):
    proxy = Proxy(store, delay_seconds)
    threading.Thread(target=proxy.accept_connections, daemon=True).start()
    return proxy


class DefaultThreadsCluster(Cluster):
    """Starts the nodes without `--threads 1`."""

    def build_command(self, node):
        command = super().build_command(node)
        position = command.index("--threads") if "--threads" in command else len(command)
        return command[:position] + command[position + 2 :]


def create_large_policies(cluster, token, has_references):
    """Has tenant globex create GROUP_COUNT empty policies, and POLICY_COUNT policies of 4,096 rules. Returns the ids of the latter."""
    leader = cluster.get_status()["leader"]

    def put_policy(policy, rules):
        while (
            status := cluster.send_request("PUT", f"/v1/policies/{policy}", {"rules": rules}, leader, token=token)[0]
        ) == 429:
            time.sleep(0.02)
        require(status == 200, f"PUT of {policy} returned {status}")

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda index: put_policy(f"globex.group-{index}", []), range(GROUP_COUNT)))
    rules = [build_rule(f"rule-{index}", index + 1) for index in range(GROUP_COUNT // 2)]
    for index, rule in enumerate(rules if has_references else []):
        rule.update(source_group=f"globex.group-{2 * index}", destination_group=f"globex.group-{2 * index + 1}")
    policies = [f"globex.policy-{index}" for index in range(POLICY_COUNT)]
    for policy in policies:
        put_policy(policy, rules)
    return policies
