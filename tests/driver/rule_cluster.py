"""A cluster of one store node and one host, for the cases of rule files and verdicts."""

import json

from driver.addresses import VM_ADDRESS, VM_MAC
from driver.case import run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import INGRESS, TCP, build_frame, build_transport_header
from driver.probes import FORWARDED, GATE_CLOSED, LEASE_EXPIRED

HOST = "host-0"


class RuleCluster(Cluster):
    def __init__(self, host_count=1):
        super().__init__(store_count=1, relay_count=0, host_count=host_count, spare_store_count=0)

    def write_file(self, name, content):
        """Writes `content`, which is text or a JSON value, and returns the path."""
        path = self.directory / name
        path.write_text(content if isinstance(content, str) else json.dumps(content))
        return path

    def place_vm(self, vm, policies, addresses=(VM_ADDRESS, "2001:db8::5"), **fields):
        specification = {"tenant": "acme", "policies": policies, "mac": VM_MAC, "addresses": list(addresses), **fields}
        self.call_api("PUT", f"/v1/vms/{vm}", specification)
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
        verdict = self.send_frame(HOST, vm, frame, direction, timeout=3)[0]
        require(verdict not in (None, GATE_CLOSED, LEASE_EXPIRED), f"the gate of {vm} is not open: verdict {verdict}")
        return verdict

    def is_packet_forwarded(
        self, vm, source, destination, destination_port, source_port=40000, protocol=TCP, direction=INGRESS
    ):
        payload = build_transport_header(protocol, source_port, destination_port)
        frame = build_frame(source, destination, protocol, payload, direction=direction)
        return self.probe_frame(vm, direction, frame) == FORWARDED


def run_rule_case(check):
    """Like `run_case`, and calls `check(cluster)`."""

    def check_on_cluster():
        with RuleCluster() as cluster:
            return check(cluster)

    run_case(check_on_cluster)
