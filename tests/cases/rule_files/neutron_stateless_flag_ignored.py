"""`policy convert --from neutron --stateless` is ignored for a group that lacks `stateful`.

Trigger: a `security_groups` response without `stateful`, such as that of
`GET /v2.0/security-groups?fields=id&fields=security_group_rules`, converted with `--stateless`. The option's help is "treat
groups as stateless where the export does not say".
Expected: `allow-stateless` rules, a warning or a refusal. The group has no egress rule, so the VM's reply is dropped.
Got: stateful `allow` rules with no warning, and the host forwards the reply.
--control: the same rule as a `security_group_rules` list, for which the option works.
"""

from driver.case import IS_CONTROL
from driver.frames import EGRESS, UDP
from driver.rule_cluster import run_rule_case
from driver.rules import build_neutron_rule

PEER = "203.0.113.9"


def list_failures(cluster):
    rule = build_neutron_rule("r1", "dns", protocol="udp", port_range_min=53, port_range_max=53)
    export = {"security_groups": [{"id": "dns", "security_group_rules": [rule]}]}
    is_imported, messages = cluster.convert_and_import(
        "neutron", {"security_group_rules": [rule]} if IS_CONTROL else export, "--stateless"
    )
    print(f"is_imported={is_imported}, standard error: {messages!r}")
    if not is_imported or any("state" in line for line in messages.splitlines()):
        return []
    cluster.place_vm("dns-1", ["acme.dns"])
    if not cluster.is_packet_forwarded("dns-1", PEER, "10.0.0.5", 53, 40000, UDP):
        raise RuntimeError("the request to port 53 was dropped")
    if cluster.is_packet_forwarded("dns-1", "10.0.0.5", PEER, 40000, 53, UDP, EGRESS):
        return ["the egress packet is forwarded without an egress rule, although the conversion had --stateless"]
    return []


run_rule_case(list_failures)
