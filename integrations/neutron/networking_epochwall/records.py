"""Reads Neutron's tables. It selects columns, because loading a large group through Neutron's objects takes seconds."""

import json
from collections.abc import Collection, Mapping

import sqlalchemy as sa
from neutron.db.migration.models import head
from neutron_lib import constants
from neutron_lib.api.definitions import portbindings

from .conversion import UNFILTERED_RULES, Record, is_tenant_id
from .placement import Binding
from .resources import UNFILTERED_POLICY_NAME, Kind, Resource

SCHEMA: Mapping[str, sa.Table] = head.get_metadata().tables
GROUPS = SCHEMA["securitygroups"]
DEFAULT_GROUPS = SCHEMA["default_security_group"]
RULES = SCHEMA["securitygrouprules"]
DEFAULT_RULES = SCHEMA["securitygroupdefaultrules"]
MEMBERSHIPS = SCHEMA["securitygroupportbindings"]
ADDRESS_GROUPS = SCHEMA["address_groups"]
ADDRESSES = SCHEMA["address_associations"]
PORTS = SCHEMA["ports"]
FIXED_IPS = SCHEMA["ipallocations"]
SUBNETS = SCHEMA["subnets"]
SEGMENTS = SCHEMA["networksegments"]
ADDRESS_PAIRS = SCHEMA["allowedaddresspairs"]
PORT_SECURITY = SCHEMA["portsecuritybindings"]
BINDINGS = SCHEMA["ml2_port_bindings"]
PROVISIONING_BLOCKS = SCHEMA["provisioningblocks"]
TABLES = {Kind.POLICY: GROUPS, Kind.ADDRESS_SET: ADDRESS_GROUPS}

# The key in `binding:vif_details` that marks this driver's bindings.
VIF_DETAILS_KEY = "epochwall"
# Neutron compares it with regard to case, and the database without.
DEVICE_OWNER = sa.func.binary(PORTS.c.device_owner, type_=sa.String)
IS_FILTERED = ~DEVICE_OWNER.startswith(constants.DEVICE_OWNER_NETWORK_PREFIX)


def _read_rows(connection: sa.Connection, table: sa.Table, *conditions: sa.ColumnElement[bool]) -> list[Record]:
    return [dict(row) for row in connection.execute(sa.select(table).where(*conditions)).mappings()]


def find_row(connection: sa.Connection, table: sa.Table, neutron_id: str) -> Record | None:
    return next(iter(_read_rows(connection, table, table.c.id == neutron_id)), None)


def list_resources(connection: sa.Connection, kind: Kind, neutron_ids: Collection[str] | None = None) -> list[Resource]:
    """Lists the policies or the address sets: all, or those of `neutron_ids`, which can be in any case.

    A group whose project cannot be a tenant has no resource.
    """
    table = TABLES[kind]
    query = sa.select(table.c.project_id, table.c.id)
    if neutron_ids is not None:
        query = query.where(table.c.id.in_(neutron_ids))
    rows = connection.execute(query)
    return [Resource.from_project(kind, row.project_id, row.id) for row in rows if is_tenant_id(row.project_id)]


def list_vms(connection: sa.Connection, network_id: str | None = None) -> list[Resource]:
    query = sa.select(PORTS.c.id).where(IS_FILTERED)
    if network_id is not None:
        query = query.where(PORTS.c.network_id == network_id)
    return [Resource(Kind.VM, port_id) for port_id in connection.scalars(query)]


def list_subnet_port_ids(connection: sa.Connection, subnet_id: str) -> list[str]:
    return list(connection.scalars(sa.select(FIXED_IPS.c.port_id).where(FIXED_IPS.c.subnet_id == subnet_id)))


def read_slaac_addresses(connection: sa.Connection, port_id: str) -> set[str]:
    """Returns the port's addresses that Neutron derives from its MAC, and adds without a request."""
    modes = (constants.IPV6_SLAAC, constants.DHCPV6_STATELESS)
    is_slaac = SUBNETS.c.ipv6_address_mode.in_(modes) | SUBNETS.c.ipv6_ra_mode.in_(modes)
    conditions = (FIXED_IPS.c.port_id == port_id, FIXED_IPS.c.subnet_id == SUBNETS.c.id, is_slaac)
    return set(connection.scalars(sa.select(FIXED_IPS.c.ip_address).where(*conditions)))


def read_rules(connection: sa.Connection, condition: sa.ColumnElement[bool]) -> list[Record]:
    """Each rule also has `remote_project_id`, the owner of the group or address group that it names.

    The id of that group is its own row's, because a rule stores the request's spelling.
    """
    remote_columns = {
        "remote_project_id": sa.func.coalesce(GROUPS.c.project_id, ADDRESS_GROUPS.c.project_id),
        "remote_group_id": sa.func.coalesce(GROUPS.c.id, RULES.c.remote_group_id),
        "remote_address_group_id": sa.func.coalesce(ADDRESS_GROUPS.c.id, RULES.c.remote_address_group_id),
    }
    own_columns = [column for column in RULES.c if column.name not in remote_columns]
    query = (
        sa.select(*own_columns, *(column.label(name) for name, column in remote_columns.items()))
        .select_from(RULES)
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


def count_addresses(connection: sa.Connection, address_group_id: str) -> int:
    return connection.scalar(sa.select(sa.func.count()).where(ADDRESSES.c.address_group_id == address_group_id)) or 0


def count_project_usage(connection: sa.Connection, project_id: str) -> tuple[int, int]:
    """Returns the number of the policies and sets that the project needs, and that of their rules and addresses."""
    conditions = (PORTS.c.project_id == project_id, IS_FILTERED, PORT_SECURITY.c.port_id == PORTS.c.id)
    has_unfiltered_port = connection.scalar(
        sa.select(sa.exists().where(*conditions, ~PORT_SECURITY.c.port_security_enabled))
    )
    group_count, item_count = (1, len(UNFILTERED_RULES)) if has_unfiltered_port else (0, 0)
    for table, owner_column in ((GROUPS, RULES.c.security_group_id), (ADDRESS_GROUPS, ADDRESSES.c.address_group_id)):
        query = sa.select(sa.func.count()).where(table.c.project_id == project_id)
        group_count += connection.scalar(query) or 0
        item_count += connection.scalar(query.where(owner_column == table.c.id)) or 0
    return group_count, item_count


def list_dependencies(connection: sa.Connection, resource: Resource) -> list[Resource]:
    """Lists the policies and address sets that `resource` names in Neutron."""
    if resource.kind == Kind.VM and (port := find_port(connection, resource.id)):
        if port["port_security_enabled"]:
            return list_resources(connection, Kind.POLICY, port["security_groups"])
        return [Resource.from_project(Kind.POLICY, port["project_id"], UNFILTERED_POLICY_NAME)]
    if resource.kind != Kind.POLICY:
        return []
    query = sa.select(RULES.c.remote_group_id, RULES.c.remote_address_group_id).distinct()
    remote_ids = connection.execute(query.where(RULES.c.security_group_id == resource.neutron_id)).all()
    return [
        dependency
        for kind, ids in zip((Kind.POLICY, Kind.ADDRESS_SET), zip(*remote_ids, strict=True), strict=False)
        if any(ids)
        for dependency in list_resources(connection, kind, [item for item in ids if item])
    ]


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
    """Neutron does not show an address whose row has another spelling of the id."""
    rows = _read_rows(connection, ADDRESSES, ADDRESSES.c.address_group_id == address_group_id)
    return [row["address"] for row in rows if row["address_group_id"] == address_group_id]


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
        DEVICE_OWNER.in_([constants.DEVICE_OWNER_DHCP]),
    )
    return sorted(connection.scalars(gateways.union(servers)))


def read_binding(connection: sa.Connection, port_id: str) -> Binding:
    rows = _read_rows(connection, BINDINGS, BINDINGS.c.port_id == port_id, BINDINGS.c.status == constants.ACTIVE)
    if not rows or not rows[0]["host"]:
        return Binding(None)
    row = rows[0]
    if row["vif_type"] == portbindings.VIF_TYPE_UNBOUND and row["vnic_type"] == portbindings.VNIC_NORMAL:
        # ML2 binds no port of a network without segments.
        has_segment = sa.exists().where(PORTS.c.id == port_id, SEGMENTS.c.network_id == PORTS.c.network_id)
        return Binding(None, is_pending=bool(connection.scalar(sa.select(has_segment))))
    if VIF_DETAILS_KEY not in json.loads(row["vif_details"] or "{}"):
        return Binding(None, foreign_host=row["host"].lower())
    return Binding(row["host"], json.loads(row["profile"] or "{}").get("migrating_to") or None)


def list_blocked_ports(connection: sa.Connection, entity: str) -> list[Record]:
    """Lists the ports that this driver has bound, and that have a provisioning block of `entity`."""
    blocked_ids = sa.select(PROVISIONING_BLOCKS.c.standard_attr_id).where(PROVISIONING_BLOCKS.c.entity == entity)
    bound_ids = sa.select(BINDINGS.c.port_id).where(BINDINGS.c.vif_details.contains(f'"{VIF_DETAILS_KEY}"'))
    return _read_rows(connection, PORTS, PORTS.c.standard_attr_id.in_(blocked_ids), PORTS.c.id.in_(bound_ids))
