"""Builds Neutron exports, and imports them with the CLI."""

import json
import subprocess

from driver.addresses import VM_ADDRESS
from driver.errors import require
from driver.frames import build_tcp_frame


def run_client(cluster, *arguments, stdin_text=""):
    command = [cluster.binary, *map(str, arguments), "--dir", cluster.directory]
    return subprocess.run(command, input=stdin_text, capture_output=True, text=True)


def build_group(group_id, rules):
    return {"id": group_id, "project_id": "acme", "stateful": True, "security_group_rules": rules}


def build_port(port_id, mac, address, groups, host="host-0"):
    return {
        "id": port_id,
        "project_id": "acme",
        "device_owner": "compute:nova",
        "admin_state_up": True,
        "port_security_enabled": True,
        "mac_address": mac,
        "fixed_ips": [{"subnet_id": "subnet", "ip_address": address}],
        "allowed_address_pairs": [],
        "security_groups": groups,
        "binding:host_id": host,
    }


def convert_export(cluster, export):
    """Returns (the file for `policy import`, the warnings)."""
    export = {"subnets": [{"id": "subnet", "enable_dhcp": True, "gateway_ip": "10.0.0.1"}], **export}
    command = [cluster.binary, "policy", "convert", "--from", "neutron", "--place", "-"]
    result = subprocess.run(command, input=json.dumps(export), capture_output=True, text=True)
    require(result.returncode == 0, result.stderr)
    return result.stdout, result.stderr


def import_export(cluster, export, *flags):
    return run_client(cluster, "policy", "import", "-", *flags, stdin_text=convert_export(cluster, export)[0])


def send_syn(cluster, vm, source, port, source_port=40000):
    """Returns the verdict of host-0 on an ingress SYN."""
    return cluster.get_verdict("host-0", vm, build_tcp_frame(source, VM_ADDRESS, source_port, port))
