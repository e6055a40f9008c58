"""A one-store cluster, and probe packets with any header. Needs fault_driver.py on PYTHONPATH."""

import ipaddress
import json
import socket
import struct
import sys
import traceback

import fault_driver
from fault_driver import EGRESS, FORWARDED, INGRESS

IS_CONTROL = "--control" in sys.argv
HOST = "host-0"
TCP, UDP = 6, 17


class Cluster(fault_driver.Cluster):
    def __init__(self, host_count=1):
        super().__init__(store_count=1, relay_count=0, host_count=host_count)
        self.store_pool = self.stores

    def write_file(self, name, content):
        """Writes `content`, which is text or a JSON value, and returns the path."""
        path = self.directory / name
        path.write_text(content if isinstance(content, str) else json.dumps(content))
        return path

    def place_vm(self, vm, policies, addresses=("10.0.0.5", "2001:db8::5"), **fields):
        self.call_api(
            "PUT",
            f"/v1/vms/{vm}",
            {
                "tenant": "acme",
                "policies": policies,
                "mac": "02:00:00:00:00:01",
                "addresses": list(addresses),
                **fields,
            },
        )
        self.call_api("POST", f"/v1/vms/{vm}/place", {"host": HOST})

    def convert_and_import(self, source_format, export, *flags):
        """Returns (whether both commands succeeded, their standard error)."""
        conversion = self.run_command(
            "policy",
            "convert",
            "--from",
            source_format,
            "--tenant",
            "acme",
            *flags,
            self.write_file("export.json", export),
            check=False,
        )
        if conversion.returncode:
            return False, conversion.stderr
        result = self.run_client("policy", "import", self.write_file("policies.json", conversion.stdout), check=False)
        return result.returncode == 0, conversion.stderr + result.stderr

    def probe_frame(self, vm, direction, frame):
        """Returns the verdict number."""
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
            probe_socket.settimeout(3)
            request = struct.pack("!QBB", 1, direction, len(vm)) + vm.encode() + frame
            probe_socket.sendto(request, (fault_driver.get_address(HOST), fault_driver.CLIENT_PORT))
            verdict = probe_socket.recv(64)[8]
        if verdict in (1, 2):
            raise RuntimeError(f"the gate of {vm} is closed: verdict {verdict}")
        return verdict

    def is_packet_forwarded(
        self, vm, source, destination, destination_port, source_port=40000, protocol=TCP, direction=INGRESS
    ):
        payload = build_transport_header(protocol, source_port, destination_port)
        return (
            self.probe_frame(vm, direction, build_frame(direction, source, destination, protocol, payload)) == FORWARDED
        )


def build_transport_header(protocol, source_port, destination_port):
    if protocol == TCP:
        return struct.pack("!HHIIBBHHH", source_port, destination_port, 1, 0, 0x50, 0x02, 1000, 0, 0)
    if protocol in (1, 58):
        return struct.pack("!BBHHH", source_port, destination_port, 0, 1, 1)
    return struct.pack("!HHHH", source_port, destination_port, 12, 0) + bytes(4)


def build_frame(direction, source, destination, protocol, payload):
    source, destination = ipaddress.ip_address(source), ipaddress.ip_address(destination)
    if source.version == 6:
        header = struct.pack("!HIHBB", 0x86DD, 6 << 28, len(payload), protocol, 64)
    else:
        header = struct.pack("!HBBHHHBBH", 0x0800, 0x45, 0, 20 + len(payload), 0, 0, 64, protocol, 0)
    macs = [bytes.fromhex("020000000001"), bytes.fromhex("020000000002")]
    return b"".join(macs[::-1] if direction == EGRESS else macs) + header + source.packed + destination.packed + payload


def build_neutron_rule(rule_id, group_id, **fields):
    return {
        "id": rule_id,
        "security_group_id": group_id,
        "direction": "ingress",
        "ethertype": "IPv4",
        "protocol": None,
        "port_range_min": None,
        "port_range_max": None,
        "remote_ip_prefix": None,
        "remote_group_id": None,
        "remote_address_group_id": None,
        **fields,
    }


def run_case(list_failures, host_count=1):
    """Calls `list_failures(cluster)`. Exits with 1 if it returns a failure, 0 if it returns none, and 2 if it raises."""
    fault_driver.enter_namespaces()
    try:
        with Cluster(host_count) as cluster:
            failures = list_failures(cluster)
    except Exception:
        traceback.print_exc()
        print("RESULT: harness error")
        sys.exit(2)
    print("RESULT: " + ("BUG: " + "; ".join(failures) if failures else "ok"))
    sys.exit(1 if failures else 0)
