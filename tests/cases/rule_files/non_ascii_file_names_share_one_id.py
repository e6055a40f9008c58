#!/usr/bin/env python3
"""`policy convert` gives files with different non-ASCII names one id, so the second import replaces the first.

Trigger: an office address file and a block list, both named in Chinese, are converted and imported as docs/importing.md
says. A rule admits SSH from the first set.
Expected (docs/importing.md): two sets, a refusal or a warning. The block list's addresses stay dropped.
Got: both become `acme.imported` without a warning. SSH is open to the block list, and closed to the office.
--control: the files have ASCII names.
"""

import json

from driver.case import IS_CONTROL
from driver.rule_cluster import run_rule_case

OFFICE_FILE, BLOCK_LIST_FILE = (
    ("office.txt", "blocked.txt") if IS_CONTROL else ("\u529e\u516c\u5ba4.txt", "\u9ed1\u540d\u5355.txt")
)


def import_addresses(cluster, file_name, addresses):
    """Returns the set's id, or None after a refusal or a warning."""
    conversion = cluster.run_command(
        "policy",
        "convert",
        "--from",
        "addresses",
        "--tenant",
        "acme",
        cluster.write_file(file_name, addresses),
        check=False,
    )
    if conversion.returncode or "warning" in conversion.stderr:
        return None
    result = cluster.run_client("policy", "import", cluster.write_file("policies.json", conversion.stdout), check=False)
    print(result.stdout + result.stderr, end="")
    return (
        None
        if result.returncode or "warning" in result.stderr
        else json.loads(conversion.stdout)["address_sets"][0]["id"]
    )


def list_failures(cluster):
    office_id = import_addresses(cluster, OFFICE_FILE, "203.0.113.0/24\n")
    if office_id is None:
        return []
    rule = {
        "id": "ssh",
        "priority": 1,
        "direction": "ingress",
        "action": "allow",
        "protocol": "tcp",
        "source_set": office_id,
        "destination_ports": "22",
    }
    cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": [rule]})
    cluster.place_vm("web", ["acme.web"])
    block_list_id = import_addresses(cluster, BLOCK_LIST_FILE, "198.51.100.0/24\n")
    if block_list_id is not None and cluster.is_packet_forwarded("web", "198.51.100.7", "10.0.0.5", 22):
        return [f"both files became {office_id}, and SSH from the block list is forwarded"]
    return []


run_rule_case(list_failures)
