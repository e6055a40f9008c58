"""Refuses, inside Neutron's transaction, what Epochwall would refuse or would enforce with another meaning."""

import dataclasses
import logging
from collections.abc import Collection

import sqlalchemy as sa
from neutron.extensions.security_groups_default_rules import PARENT_SG

from . import conversion, desired_state, records
from .client import CallOptions, Client, EpochwallError
from .conversion import InexpressibleError, Record
from .errors import EpochwallQuotaExceeded
from .resources import Resource

LOG = logging.getLogger(__name__)
SHARED_GROUP_REASON = "a remote group matches only the ports of one project"


def validate_rules(connection: sa.Connection, group_id: str, rule_ids: Collection[str]) -> None:
    """The rules must have been flushed."""
    group = records.find_row(connection, records.GROUPS, group_id)
    assert group is not None, "a foreign key requires the rule's group"
    conversion.check_project_id(group["project_id"])
    conversion.check_rule_counts(*records.count_rules(connection, group["id"]))
    for rule in records.read_rules(connection, records.RULES.c.id.in_(rule_ids)):
        conversion.convert_rule(rule, group["project_id"], group["stateful"])
        group_ids = [group["id"], rule["remote_group_id"]]
        if rule["remote_group_id"] and records.has_foreign_member(connection, group_ids, group["project_id"]):
            raise InexpressibleError(
                f"one of the groups {group_ids} has another project's port, but {SHARED_GROUP_REASON}"
            )


def validate_default_rule(rule: Record) -> None:
    for field in ("remote_group_id", "remote_address_group_id"):
        if rule[field] and (field, rule[field]) != ("remote_group_id", PARENT_SG):
            raise InexpressibleError(
                f"a default rule is copied to every project, but {field} {rule[field]} belongs to one"
            )
    conversion.convert_rule(rule, "template", is_stateful=True)


def validate_address_count(connection: sa.Connection, address_group_id: str) -> None:
    if records.count_addresses(connection, address_group_id) > conversion.MAX_SET_ADDRESS_COUNT:
        raise InexpressibleError(f"an address group can have at most {conversion.MAX_SET_ADDRESS_COUNT} addresses")


def list_port_grants(connection: sa.Connection, port: Record) -> set[str]:
    """An inexpressible port has none."""
    if not conversion.is_filtered(port):
        return set()
    policy_ids = [policy.id for policy in desired_state.list_policies(connection, port)]
    try:
        return conversion.list_vm_grants(conversion.convert_port(port, policy_ids))
    except InexpressibleError:
        return set()


def validate_port(connection: sa.Connection, port: Record) -> None:
    policies = desired_state.list_policies(connection, port)
    for policy in policies:
        if policy.tenant != port["project_id"] and records.has_remote_group_rule(connection, policy.neutron_id):
            raise InexpressibleError(
                f"security group {policy.neutron_id} belongs to another project and has or is a remote group, "
                f"but {SHARED_GROUP_REASON}"
            )
    conversion.convert_port(port, [policy.id for policy in policies])


def check_quota(
    connection: sa.Connection,
    client: Client,
    project_id: str,
    added_counts: tuple[int, int],
    unenforced_policies: Collection[Resource],
    options: CallOptions,
) -> None:
    """`added_counts` are the policies and the rules that the transaction adds. During an outage nothing is refused.

    What the store lacks of `unenforced_policies` counts as added too.
    """
    options = dataclasses.replace(options, tenant=project_id)
    added_policy_count, added_rule_count = added_counts
    try:
        usage = client.read_resource(f"/v1/quotas/{project_id}", options)
        # They are read after the usage, so one that the worker writes meanwhile is not counted twice.
        for policy in unenforced_policies:
            stored, body = client.find_resource(policy.path, options), desired_state.build_body(connection, policy)
            added_policy_count += stored is None
            added_rule_count += max(0, len(body["rules"] if body else ()) - len(stored["rules"] if stored else ()))
    except EpochwallError as error:
        LOG.warning("The quota of project %s is unknown: %s", project_id, error)
        return
    quantities = (
        ("security groups and address groups", usage["policy_count"], usage["quota"]["max_policies"]),
        ("rules and addresses", usage["rule_count"], usage["quota"]["max_rules"]),
    )
    # The store lacks the pending changes, and Neutron lacks the tenant's other policies.
    neutron_counts = records.count_project_usage(connection, project_id)
    for (name, stored_count, limit), added_count, neutron_count in zip(
        quantities, (added_policy_count, added_rule_count), neutron_counts, strict=True
    ):
        if added_count and (count := max(stored_count + added_count, neutron_count)) > limit:
            raise EpochwallQuotaExceeded(reason=f"project {project_id} would have {count} {name}; the limit is {limit}")
