"""The Neutron converter ignores fields that restrict a rule or invert a group, and prints no warning.

Trigger: an API response of Neutron with the VMware NSX plugin. Its extension `provider-security-group` adds
`"provider": true` to a group whose rules block traffic. Its extension `secgroup-rule-local-ip-prefix` adds
`local_ip_prefix`, which limits the VM's side of a rule.
Expected (docs/importing.md): "A conversion never widens access silently": a refusal, a warning, or equivalent rules.
Got: exit code 0 and no warning. The blocking rule becomes `allow`, and the limited rule applies to every address of the VM.
--control: the export has no provider group and no rule with `local_ip_prefix`.
"""

from driver.case import IS_CONTROL
from driver.rule_cluster import run_rule_case
from driver.rules import build_neutron_rule

BLOCKED_SOURCE = "198.51.100.9"


def build_export(group_id, rule, is_provider=False):
    rules = [] if IS_CONTROL else [rule]
    return {
        "security_groups": [
            {
                "id": group_id,
                "name": group_id,
                "stateful": True,
                "provider": is_provider and not IS_CONTROL,
                "security_group_rules": rules,
            }
        ]
    }


def list_failures(cluster):
    blocking_rule = build_neutron_rule("r1", "blocked", remote_ip_prefix="198.51.100.0/24", local_ip_prefix=None)
    limited_rule = build_neutron_rule(
        "r2", "limited", protocol="tcp", port_range_min=22, port_range_max=22, local_ip_prefix="10.0.0.6/32"
    )
    failures = []
    for group_id, export, description in [
        (
            "blocked",
            build_export("blocked", blocking_rule, True),
            "a provider group's blocking rule allows its traffic",
        ),
        (
            "limited",
            build_export("limited", limited_rule),
            "a rule with local_ip_prefix 10.0.0.6/32 allows SSH to 10.0.0.5",
        ),
    ]:
        is_imported, messages = cluster.convert_and_import("neutron", export)
        print(f"{group_id}: is_imported={is_imported}, standard error: {messages!r}")
        if not is_imported or "warning:" in messages:
            continue
        cluster.place_vm(group_id, [f"acme.{group_id}"], ["10.0.0.5", "10.0.0.6"])
        if cluster.is_packet_forwarded(group_id, BLOCKED_SOURCE, "10.0.0.5", 22):
            failures.append(description)
    return failures


run_rule_case(list_failures)
