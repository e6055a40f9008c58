"""A cluster with dedicated witnesses, and helpers for scripts that show one bug. Extends `fault_driver`."""

import os
import socket
import struct
import sys
import time
import traceback

import fault_driver
from fault_driver import CLIENT_PORT, EGRESS, FORWARDED, INGRESS, LINK_PORT, get_address, read_clock, wait_until  # noqa: F401

fault_driver.SUBNETS["witness"] = 4
VM_MAC = "02:00:00:00:00:01"
ETHERNET_HEADERS = {
    INGRESS: bytes.fromhex("0200000000010200000000020800"),
    EGRESS: bytes.fromhex("0200000000020200000000010800"),
}


def build_udp_probe(tag, vm, direction, source, source_port, destination, destination_port):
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
    return struct.pack("!QBB", tag, direction, len(vm)) + vm.encode() + ETHERNET_HEADERS[direction] + packet


class Cluster(fault_driver.Cluster):
    def __init__(self, witness_count=3, relay_count=2, **options):
        super().__init__(relay_count=relay_count, **options)
        self.witnesses = [f"witness-{index}" for index in range(witness_count)]

    def wait_until_ready(self, timeout=60):
        if self.witnesses and self.witnesses[0] not in self.processes:
            self.run_command(
                "certificate", "issue", "--authority-directory", self.certificates, "--role", "witness", *self.witnesses
            )
            self.start_nodes(*self.witnesses)

        def is_ready():
            status = self.get_status()
            sets = status.get("lease", {}).get("witness_sets", [])
            has_witnesses = not self.witnesses or any(
                item["kind"] == "dedicated" and item["state"] == "current" for item in sets
            )
            return status.get("live_host_count") == len(self.hosts) and has_witnesses and not status.get("suspension")

        if wait_until(is_ready, timeout) is None:
            raise RuntimeError(f"the cluster was not ready within {timeout} s: {self.get_status()}")
        self.approve_tokens()
        wait_until(lambda: False, 1.5)

    def build_command(self, node):
        command = super().build_command(node)
        if node.startswith("witness-"):
            for flag in ("--threads", "--data-directory"):
                del command[command.index(flag) : command.index(flag) + 2]
        if node.startswith("host-"):
            command += ["--runtime-directory", f"/dev/shm/{node}"]
        return command

    def list_nodes(self):
        return [*super().list_nodes(), *self.witnesses]

    def create_token(self, name, role, tenant=None):
        return self.call_api(
            "POST", "/v1/tokens", {"id": name, "role": role, **({"tenant": tenant} if tenant else {})}
        )["secret"]

    def create_set_policies(self, policy_count, set_count, names_sets):
        """Returns the ids of new policies of tenant `busy`. Each rule names a set of one address, or else that address."""
        addresses = [f"10.9.{index >> 8}.{index & 255}" for index in range(set_count)]
        rules = [
            {
                **fault_driver.build_rule(f"r{index}", 443),
                **({"source_set": f"busy.s{index}"} if names_sets else {"source": address}),
            }
            for index, address in enumerate(addresses)
        ]
        policies = [f"busy.p{index}" for index in range(policy_count)]
        self.call_api(
            "POST",
            "/v1/bulk",
            {
                "address_sets": [
                    {"id": f"busy.s{index}", "addresses": [address]} for index, address in enumerate(addresses)
                ],
                "policies": [{"id": policy, "rules": rules} for policy in policies],
            },
        )
        return policies

    def measure_slowest_change(self, vm, deadline, store):
        """Changes a rule of a VM from `create_vm` twice a second until `deadline`. Returns the longest wait in seconds."""
        durations = []
        while (sent := read_clock()) < deadline:
            rules = [fault_driver.build_rule("r", 80), fault_driver.build_rule("s", 81 + len(durations))]
            self.send_request("PUT", f"/v1/policies/acme.{vm}", {"rules": rules}, store)
            durations.append(read_clock() - sent)
            time.sleep(0.5)
        return max(durations)

    def probe_udp(self, host, vm, direction, source, source_port, destination, destination_port):
        """Returns (verdict, epoch, version), or three Nones without a reply."""
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
            probe_socket.settimeout(0.5)
            probe_socket.sendto(
                build_udp_probe(1, vm, direction, source, source_port, destination, destination_port),
                (get_address(host), CLIENT_PORT),
            )
            try:
                return struct.unpack("!QBQQ", probe_socket.recv(64))[1:]
            except OSError:
                return None, None, None


def run_case(find_violation):
    """Calls `find_violation(is_control)`, which returns a description or None. Exits with 1, 0, or 2 on a harness error."""
    if "EPOCHWALL_BINARY" not in os.environ:
        print("HARNESS ERROR: EPOCHWALL_BINARY is not set")
        sys.exit(2)
    try:
        fault_driver.enter_namespaces()
        violation = find_violation("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("HARNESS ERROR")
        sys.exit(2)
    print(f"BUG: {violation}" if violation else "OK: the promise held")
    sys.exit(1 if violation else 0)
