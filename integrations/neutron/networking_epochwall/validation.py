"""Refuses, inside Neutron's transaction, what Epochwall would refuse or would enforce with another meaning."""

import sqlalchemy as sa

from . import conversion, desired_state, records
from .conversion import InexpressibleError, Record

SHARED_GROUP_REASON = "a remote group matches only the ports of one project"


def validate_rule(connection: sa.Connection, rule_id: str) -> None:
    """The rule must have been flushed."""
    [rule] = records.read_rules(connection, records.RULES.c.id == rule_id)
    group = records.find_row(connection, records.GROUPS, rule["security_group_id"])
    assert group is not None, "a foreign key requires the rule's group"
    conversion.convert_rule(rule, group["project_id"], group["stateful"])
    conversion.check_rule_counts(*records.count_rules(connection, group["id"]))
    group_ids = [group["id"], rule["remote_group_id"]]
    if rule["remote_group_id"] and records.has_foreign_member(connection, group_ids, group["project_id"]):
        raise InexpressibleError(f"one of the groups {group_ids} has another project's port, but {SHARED_GROUP_REASON}")


def list_port_grants(connection: sa.Connection, port: Record) -> set[str]:
    if not conversion.is_filtered(port):
        return set()
    policy_ids = [policy.id for policy in desired_state.list_policies(connection, port)]
    return conversion.list_vm_grants(conversion.convert_port(port, policy_ids))


def validate_port(connection: sa.Connection, port: Record) -> set[str]:
    """Returns the port's grants."""
    for policy in desired_state.list_policies(connection, port):
        if policy.tenant != port["project_id"] and records.has_remote_group_rule(connection, policy.neutron_id):
            raise InexpressibleError(
                f"security group {policy.neutron_id} belongs to another project and has or is a remote group, "
                f"but {SHARED_GROUP_REASON}"
            )
    return list_port_grants(connection, port)
