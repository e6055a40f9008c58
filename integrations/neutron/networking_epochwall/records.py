"""Reads Neutron's tables. It selects columns, because loading a large group through Neutron's objects takes seconds."""

import json
from collections.abc import Collection, Mapping

import sqlalchemy as sa
from neutron.db.migration.models import head
from neutron_lib import constants
from neutron_lib.api.definitions import portbindings

from .conversion import Record
from .placement import Binding
from .resources import Kind, Resource

SCHEMA: Mapping[str, sa.Table] = head.get_metadata().tables
GROUPS = SCHEMA["securitygroups"]
RULES = SCHEMA["securitygrouprules"]
DEFAULT_RULES = SCHEMA["securitygroupdefaultrules"]
MEMBERSHIPS = SCHEMA["securitygroupportbindings"]
ADDRESS_GROUPS = SCHEMA["address_groups"]
ADDRESSES = SCHEMA["address_associations"]
PORTS = SCHEMA["ports"]
FIXED_IPS = SCHEMA["ipallocations"]
SUBNETS = SCHEMA["subnets"]
ADDRESS_PAIRS = SCHEMA["allowedaddresspairs"]
PORT_SECURITY = SCHEMA["portsecuritybindings"]
BINDINGS = SCHEMA["ml2_port_bindings"]
PROVISIONING_BLOCKS = SCHEMA["provisioningblocks"]
TABLES = {Kind.POLICY: GROUPS, Kind.ADDRESS_SET: ADDRESS_GROUPS}

# The key in `binding:vif_details` that marks this driver's bindings.
VIF_DETAILS_KEY = "epochwall"
IS_FILTERED = ~PORTS.c.device_owner.startswith(constants.DEVICE_OWNER_NETWORK_PREFIX)


def _read_rows(connection: sa.Connection, table: sa.Table, *conditions: sa.ColumnElement[bool]) -> list[Record]:
    return [dict(row) for row in connection.execute(sa.select(table).where(*conditions)).mappings()]


def find_row(connection: sa.Connection, table: sa.Table, neutron_id: str) -> Record | None:
    return next(iter(_read_rows(connection, table, table.c.id == neutron_id)), None)


def list_resources(connection: sa.Connection, kind: Kind, neutron_ids: Collection[str] | None = None) -> list[Resource]:
    """Lists the policies or the address sets: all, or those of `neutron_ids`."""
    table = TABLES[kind]
    query = sa.select(table.c.project_id, table.c.id)
    if neutron_ids is not None:
        query = query.where(table.c.id.in_(neutron_ids))
    return [Resource.from_project(kind, row.project_id, row.id) for row in connection.execute(query)]


def list_vms(connection: sa.Connection, network_id: str | None = None) -> list[Resource]:
    query = sa.select(PORTS.c.id).where(IS_FILTERED)
    if network_id is not None:
        query = query.where(PORTS.c.network_id == network_id)
    return [Resource(Kind.VM, port_id) for port_id in connection.scalars(query)]


def read_rules(connection: sa.Connection, condition: sa.ColumnElement[bool]) -> list[Record]:
    """Each rule also has `remote_project_id`, the owner of the group or address group that it names."""
    remote_project_id = sa.func.coalesce(GROUPS.c.project_id, ADDRESS_GROUPS.c.project_id).label("remote_project_id")
    query = (
        sa.select(RULES, remote_project_id)
        .outerjoin(GROUPS, GROUPS.c.id == RULES.c.remote_group_id)
        .outerjoin(ADDRESS_GROUPS, ADDRESS_GROUPS.c.id == RULES.c.remote_address_group_id)
        .where(condition)
        .order_by(RULES.c.standard_attr_id)
    )
    return [dict(row) for row in connection.execute(query).mappings()]


def count_rules(connection: sa.Connection, group_id: str) -> tuple[int, int]:
    """Returns the number of rules, and of those that name a group or an address group."""
    reference = sa.func.coalesce(RULES.c.remote_group_id, RULES.c.remote_address_group_id)
    query = sa.select(sa.func.count(), sa.func.count(reference)).where(RULES.c.security_group_id == group_id)
    rule_count, referencing_rule_count = connection.execute(query).one()
    return rule_count, referencing_rule_count


def list_referrers(connection: sa.Connection, resource: Resource) -> list[Resource]:
    """Lists the policies with a rule that names the policy or address set `resource`."""
    column = RULES.c.remote_group_id if resource.kind == Kind.POLICY else RULES.c.remote_address_group_id
    query = sa.select(RULES.c.security_group_id).where(column == resource.neutron_id).distinct()
    return list_resources(connection, Kind.POLICY, connection.scalars(query).all())


def has_remote_group_rule(connection: sa.Connection, group_id: str) -> bool:
    """Whether a rule of the group names a group, or any rule names this one."""
    is_from_group = (RULES.c.security_group_id == group_id) & RULES.c.remote_group_id.is_not(None)
    return bool(connection.scalar(sa.select(sa.exists().where(is_from_group | (RULES.c.remote_group_id == group_id)))))


def has_foreign_member(connection: sa.Connection, group_ids: Collection[str], project_id: str) -> bool:
    """Whether a port of another project than `project_id` is in one of the groups."""
    conditions = (MEMBERSHIPS.c.security_group_id.in_(group_ids), PORTS.c.project_id != project_id)
    return bool(connection.scalar(sa.select(sa.exists().where(MEMBERSHIPS.c.port_id == PORTS.c.id, *conditions))))


def read_addresses(connection: sa.Connection, address_group_id: str) -> list[str]:
    query = sa.select(ADDRESSES.c.address).where(ADDRESSES.c.address_group_id == address_group_id)
    return list(connection.scalars(query))


def find_port(connection: sa.Connection, port_id: str) -> Record | None:
    """Returns the fields that decide filtering, as the API names them."""
    port = find_row(connection, PORTS, port_id)
    if port is None:
        return None
    fixed_ips, pairs, memberships, security = (
        _read_rows(connection, table, table.c.port_id == port_id)
        for table in (FIXED_IPS, ADDRESS_PAIRS, MEMBERSHIPS, PORT_SECURITY)
    )
    return {
        **port,
        "fixed_ips": fixed_ips,
        "allowed_address_pairs": pairs,
        "security_groups": [membership["security_group_id"] for membership in memberships],
        "port_security_enabled": all(row["port_security_enabled"] for row in security),
    }


def read_dhcp_servers(connection: sa.Connection, port: Record) -> list[str]:
    """Returns the addresses of the DHCP ports on the port's subnets, and the gateways, from which OVN answers."""
    subnet_ids = [fixed_ip["subnet_id"] for fixed_ip in port["fixed_ips"]]
    has_dhcp = SUBNETS.c.id.in_(subnet_ids) & SUBNETS.c.enable_dhcp
    gateways = sa.select(SUBNETS.c.gateway_ip).where(has_dhcp, SUBNETS.c.gateway_ip.is_not(None))
    servers = sa.select(FIXED_IPS.c.ip_address).where(
        has_dhcp,
        FIXED_IPS.c.subnet_id == SUBNETS.c.id,
        FIXED_IPS.c.port_id == PORTS.c.id,
        PORTS.c.network_id == port["network_id"],
        PORTS.c.device_owner == constants.DEVICE_OWNER_DHCP,
    )
    return sorted(connection.scalars(gateways.union(servers)))


def read_binding(connection: sa.Connection, port_id: str) -> Binding:
    rows = _read_rows(connection, BINDINGS, BINDINGS.c.port_id == port_id, BINDINGS.c.status == constants.ACTIVE)
    if not rows or not rows[0]["host"]:
        return Binding(None)
    if rows[0]["vif_type"] == portbindings.VIF_TYPE_UNBOUND:
        return Binding(None, is_pending=True)
    if VIF_DETAILS_KEY not in json.loads(rows[0]["vif_details"] or "{}"):
        return Binding(None, foreign_host=rows[0]["host"].lower())
    return Binding(rows[0]["host"], json.loads(rows[0]["profile"] or "{}").get("migrating_to") or None)


def list_blocked_ports(connection: sa.Connection, entity: str) -> list[Record]:
    """Lists the ports that this driver has bound, and that have a provisioning block of `entity`."""
    blocked_ids = sa.select(PROVISIONING_BLOCKS.c.standard_attr_id).where(PROVISIONING_BLOCKS.c.entity == entity)
    bound_ids = sa.select(BINDINGS.c.port_id).where(BINDINGS.c.vif_details.contains(f'"{VIF_DETAILS_KEY}"'))
    return _read_rows(connection, PORTS, PORTS.c.standard_attr_id.in_(blocked_ids), PORTS.c.id.in_(bound_ids))
