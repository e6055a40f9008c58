"""`policy convert --from csv --tenant acme` renames the policy, but not the sets and groups that its rules name.

Trigger: a tenant's address file (office.txt) and rule sheet (source_set: office) are both converted with `--tenant acme`,
and an operator imports them. The operator has an unrelated set `office`.
Expected (docs/importing.md): "`--tenant T` names each policy, set and reference `T.<id>`", so the rule names acme.office.
A refusal of the sheet is also accepted.
Got: the rule names the operator's set `office`. The import prints no warning, the host forwards SSH from the operator's
addresses, and it drops SSH from the tenant's office.
--control: the same rule and set come from a Neutron export, whose references are renamed.
"""

from driver.case import IS_CONTROL
from driver.rule_cluster import run_rule_case
from driver.rules import build_neutron_rule

TENANT_OFFICE, OPERATOR_OFFICE = "203.0.113.9", "198.51.100.9"
SHEET = "id,priority,direction,action,protocol,source_set,destination_ports\nssh,100,ingress,allow,tcp,office,22\n"


def list_failures(cluster):
    cluster.call_api("PUT", "/v1/address-sets/office", {"addresses": ["198.51.100.0/24"]})
    is_imported, messages = cluster.convert_and_import("addresses", "203.0.113.0/24\n", "--id", "office")
    if not is_imported:
        raise RuntimeError(f"the import of the address file failed: {messages}")
    if IS_CONTROL:
        rule = build_neutron_rule(
            "ssh", "web", protocol="tcp", port_range_min=22, port_range_max=22, remote_address_group_id="office"
        )
        export = {"security_groups": [{"id": "web", "stateful": True, "security_group_rules": [rule]}]}
        is_imported, messages = cluster.convert_and_import("neutron", export)
    else:
        is_imported, messages = cluster.convert_and_import("csv", SHEET, "--id", "web")
    print(f"is_imported={is_imported}, standard error: {messages!r}")
    if not is_imported:
        return []
    print(cluster.run_client("policy", "get", "acme.web").stdout)
    cluster.place_vm("web-1", ["acme.web"])
    failures = []
    if cluster.is_packet_forwarded("web-1", OPERATOR_OFFICE, "10.0.0.5", 22):
        failures.append(f"SSH from {OPERATOR_OFFICE}, which is not in acme.office, is forwarded")
    if not cluster.is_packet_forwarded("web-1", TENANT_OFFICE, "10.0.0.5", 22):
        failures.append(f"SSH from {TENANT_OFFICE}, which is in acme.office, is dropped")
    return failures


run_rule_case(list_failures)
