"""Builds the body that each resource should have, from Neutron's tables less the grants that are being revoked.

Input from before the driver's validation can be inexpressible. It grants nothing, and blocks no other write.
"""

import hashlib
import json
import logging
from collections.abc import Mapping, Set

import sqlalchemy as sa

from . import conversion, journal, records
from .client import JsonObject
from .conversion import ALL_GRANTS, InexpressibleError, Record
from .placement import Binding
from .resources import UNFILTERED_POLICY_NAME, Kind, Resource

LOG = logging.getLogger(__name__)
WithheldGrants = Mapping[Resource, Set[str]]


def build_body(connection: sa.Connection, resource: Resource) -> JsonObject | None:
    """Returns None if the policy, address set or VM should not exist."""
    builders = {Kind.POLICY: _build_policy, Kind.ADDRESS_SET: _build_address_set, Kind.VM: _build_vm}
    return builders[resource.kind](connection, resource, journal.read_withheld_grants(connection, resource))


def build_binding(connection: sa.Connection, port_id: str) -> Binding:
    placement = Resource(Kind.PLACEMENT, port_id)
    is_revoked = ALL_GRANTS in journal.read_withheld_grants(connection, placement)[placement]
    return Binding(None) if is_revoked else records.read_binding(connection, port_id)


def compute_digest(body: JsonObject | None) -> str | None:
    return None if body is None else hashlib.sha256(json.dumps(body, sort_keys=True).encode()).hexdigest()


def list_policies(connection: sa.Connection, port: Record) -> list[Resource]:
    return records.list_resources(connection, Kind.POLICY, list(port.get("security_groups") or ()))


def _find_group(connection: sa.Connection, resource: Resource) -> Record | None:
    group = records.find_row(connection, records.TABLES[resource.kind], resource.neutron_id)
    return group if group is not None and group["project_id"] == resource.tenant else None


def _build_policy(connection: sa.Connection, resource: Resource, withheld: WithheldGrants) -> JsonObject | None:
    if resource.neutron_id == UNFILTERED_POLICY_NAME:
        return {"rules": conversion.UNFILTERED_RULES}
    group = _find_group(connection, resource)
    if group is None:
        return None
    deleted_ids = {item.neutron_id for item, grants in withheld.items() if ALL_GRANTS in grants}
    rules: list[JsonObject] = []
    referencing_rule_count = 0
    for rule in records.read_rules(connection, records.RULES.c.security_group_id == group["id"]):
        if rule["id"] in withheld[resource] or deleted_ids & {group["id"], rule["remote_group_id"]}:
            continue
        try:
            converted_rule = conversion.convert_rule(rule, group["project_id"], group["stateful"])
            is_referencing = rule["remote_project_id"] is not None
            conversion.check_rule_counts(len(rules) + 1, referencing_rule_count + is_referencing)
        except InexpressibleError as error:
            LOG.error("Security group rule %s allows nothing: %s", rule["id"], error)
        else:
            rules.append(converted_rule)
            referencing_rule_count += is_referencing
    return {"rules": rules}


def _build_address_set(connection: sa.Connection, resource: Resource, withheld: WithheldGrants) -> JsonObject | None:
    if _find_group(connection, resource) is None:
        return None
    if ALL_GRANTS in withheld[resource]:
        return {"addresses": []}
    prefixes = set()
    for address in set(records.read_addresses(connection, resource.neutron_id)) - withheld[resource]:
        try:
            prefixes.add(conversion.convert_prefix(address))
        except InexpressibleError as error:
            LOG.error("An address of address group %s matches nothing: %s", resource.neutron_id, error)
    return {"addresses": sorted(prefixes)}


def _build_vm(connection: sa.Connection, resource: Resource, withheld: WithheldGrants) -> JsonObject | None:
    """A VM is deleted only with its port, because a new one would lack the operator's restrictions."""
    port = records.find_port(connection, resource.id)
    if port is None:
        return None
    try:
        empty_spec = conversion.convert_port_without_grants(port)
    except InexpressibleError as error:
        LOG.error("Port %s has no VM, and so no traffic: %s", resource.id, error)
        return None
    if not conversion.is_filtered(port):
        return empty_spec
    policy_ids = [policy.id for policy in list_policies(connection, port)]
    try:
        spec = conversion.convert_port(port, policy_ids, records.read_dhcp_servers(connection, port))
    except InexpressibleError as error:
        LOG.error("Port %s allows nothing: %s", resource.id, error)
        return empty_spec
    return conversion.withhold_vm_grants(spec, withheld[resource])
