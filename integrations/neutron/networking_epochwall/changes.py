"""Derives what a transaction of Neutron changes in Epochwall from the rows that it writes, for any request."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Any

import sqlalchemy as sa
from neutron_lib import constants

from . import conversion, journal, records, validation
from .conversion import ALL_GRANTS, Record
from .resources import UNFILTERED_POLICY_NAME, Kind, Resource

PORT_CHILD_TABLES = (records.FIXED_IPS, records.ADDRESS_PAIRS, records.MEMBERSHIPS, records.PORT_SECURITY)
GROUP_KINDS: dict[sa.FromClause, Kind] = {table: kind for kind, table in records.TABLES.items()}
# For each table that decides what is enforced, the columns whose update matters.
TRACKED_COLUMNS: dict[sa.FromClause, set[str]] = {
    **{
        table: set(table.c.keys())
        for table in (*PORT_CHILD_TABLES, records.BINDINGS, records.RULES, records.ADDRESSES, records.DEFAULT_RULES)
    },
    records.PORTS: {"admin_state_up", "device_owner", "mac_address", "project_id"},
    records.SUBNETS: {"enable_dhcp", "gateway_ip"},
    records.GROUPS: {"stateful"},
    records.ADDRESS_GROUPS: set(),
    records.DEFAULT_GROUPS: set(),
}
# These rows are recorded before they are inserted, and the others afterwards.
EARLY_INSERTION_TABLES = (*PORT_CHILD_TABLES, records.BINDINGS, records.ADDRESSES)
# Its revocation withholds nothing. It only makes the deletion wait until no unbound host forwards.
INACTIVE_BINDING_GRANT = "inactive-binding"


class Operation(Enum):
    INSERT = auto()
    UPDATE = auto()
    DELETE = auto()


@dataclass
class Changes:
    revoked_grants: defaultdict[Resource, set[str]] = field(default_factory=lambda: defaultdict(set))
    """They must be removed from the hosts before the commit."""
    written: set[Resource] = field(default_factory=set)
    """They must be enforced before the response."""
    emptied: set[Resource] = field(default_factory=set)
    """They have only lost grants, so a failure of their write is left to the worker."""
    deferred: set[Resource] = field(default_factory=set)
    """They are left to the worker."""
    added_policy_counts: Counter[str] = field(default_factory=Counter)
    """By project, as its quota counts them. So is `added_rule_counts`."""
    added_rule_counts: Counter[str] = field(default_factory=Counter)
    unenforced_policies: set[Resource] = field(default_factory=set)
    """A port has joined them, and an earlier request has not enforced them. The quota must have room for them too."""


@dataclass(frozen=True)
class PortState:
    port: Record | None
    grants: set[str]

    @staticmethod
    def read(connection: sa.Connection, port_id: str) -> "PortState":
        port = records.find_port(connection, port_id)
        return PortState(port, set() if port is None else validation.list_port_grants(connection, port))

    @property
    def is_filtered(self) -> bool:
        return self.port is not None and conversion.is_filtered(self.port)

    def list_dhcp_addresses(self) -> set[str]:
        if self.port is None or self.port["device_owner"] != constants.DEVICE_OWNER_DHCP:
            return set()
        return {fixed_ip["ip_address"] for fixed_ip in self.port["fixed_ips"]}

    def list_inputs(self) -> set[object]:
        """Lists what the port asks for, expressible or not. A change that adds none of it only restricts the port."""
        if self.port is None or not self.is_filtered:
            return set()
        port, pairs = self.port, self.port["allowed_address_pairs"]
        return {
            *(port["project_id"], port["mac_address"], *port["security_groups"]),
            *(item["ip_address"] for item in (*port["fixed_ips"], *pairs)),
            *(pair["mac_address"] for pair in pairs),
            *(["admin_state_up"] if port["admin_state_up"] else []),
            *([] if port["port_security_enabled"] else [conversion.SPOOFING_GRANT]),
        }


class RowRecorder:
    """Collects the rows of one transaction. Each id is taken from its own row, because the database ignores case."""

    def __init__(self) -> None:
        self._changes = Changes()
        # By port id, the state before the transaction.
        self._port_states: dict[str, PortState] = {}
        self._changed_port_ids: set[str] = set()
        self._rebound_port_ids: set[str] = set()
        self._unbound_port_ids: set[str] = set()
        self._inactive_deletion_port_ids: set[str] = set()
        self._dhcp_network_ids: set[str] = set()
        self._new_groups: set[Resource] = set()
        self._added_item_counts: Counter[Resource] = Counter()
        self._default_groups: set[Resource] = set()
        self._new_rule_ids: defaultdict[str, list[str]] = defaultdict(list)
        self._groups: dict[tuple[Kind, str], list[Resource]] = {}

    def record_row(self, connection: sa.Connection, table: sa.FromClause, row: Any, operation: Operation) -> None:  # noqa: ANN401
        """Call it before an update or a deletion. For an insertion, see `EARLY_INSERTION_TABLES`."""
        if table is records.PORTS and operation is Operation.INSERT:
            self._port_states[row.id] = PortState(None, set())
            self._changed_port_ids.add(row.id)
        elif table is records.PORTS:
            self._changed_port_ids.update(self._read_port(connection, row.id))
        elif table in PORT_CHILD_TABLES:
            self._changed_port_ids.update(self._read_port(connection, row.port_id))
        elif table is records.BINDINGS:
            self._record_binding(connection, row, operation)
        elif table is records.SUBNETS and operation is Operation.UPDATE:
            self._dhcp_network_ids.add(row.network_id)
        elif table is records.SUBNETS and operation is Operation.DELETE:
            # The database deletes the remaining allocations by itself.
            for port_id in records.list_subnet_port_ids(connection, row.id):
                self._changed_port_ids.update(self._read_port(connection, port_id))
        elif table in GROUP_KINDS:
            self._record_group(connection, GROUP_KINDS[table], row, operation)
        elif table is records.DEFAULT_GROUPS and operation is Operation.INSERT:
            self._default_groups.update(self._find_group(connection, Kind.POLICY, row.security_group_id))
        elif table is records.RULES:
            self._record_item(self._find_group(connection, Kind.POLICY, row.security_group_id), row.id, operation)
            if operation is Operation.INSERT:
                self._new_rule_ids[row.security_group_id].append(row.id)
        elif table is records.ADDRESSES:
            address_sets = self._find_group(connection, Kind.ADDRESS_SET, row.address_group_id)
            self._record_item(address_sets, row.address, operation)
            if operation is not Operation.DELETE:
                conversion.convert_prefix(row.address)
                for address_set in address_sets:
                    # With the request's spelling of the id, Neutron would neither show nor remove the address.
                    row.address_group_id = address_set.neutron_id
        elif table is records.DEFAULT_RULES and operation is not Operation.DELETE:
            validation.validate_default_rule(dict(row))

    def derive_changes(self, connection: sa.Connection) -> Changes:
        """Call it once, after the last flush. Raises `InexpressibleError` for what the transaction must not store."""
        changes = self._changes
        for group_id, rule_ids in self._new_rule_ids.items():
            # A new group's rules are copies of the default rules. One that is inexpressible allows nothing.
            if self._new_groups.isdisjoint(self._find_group(connection, Kind.POLICY, group_id)):
                validation.validate_rules(connection, group_id, rule_ids)
        for resource in changes.written:
            if resource.kind == Kind.ADDRESS_SET:
                validation.validate_address_count(connection, resource.neutron_id)
        # Even a read can create a project's default group. The first port that needs it counts it and writes it.
        changes.deferred |= self._default_groups
        changes.written -= self._default_groups
        for group in changes.written:
            changes.added_policy_counts[group.tenant or ""] += group in self._new_groups
            changes.added_rule_counts[group.tenant or ""] += self._added_item_counts[group]
        for port_id, previous_state in self._port_states.items():
            self._derive_port_changes(connection, port_id, previous_state)
        for network_id in self._dhcp_network_ids:
            changes.deferred.update(records.list_vms(connection, network_id))
        return changes

    def _find_group(self, connection: sa.Connection, kind: Kind, neutron_id: str) -> list[Resource]:
        if (kind, neutron_id) not in self._groups:
            self._groups[kind, neutron_id] = records.list_resources(connection, kind, [neutron_id])
        return self._groups[kind, neutron_id]

    def _read_port(self, connection: sa.Connection, port_id: str) -> list[str]:
        """Keeps the port's state from before its first changed row, and returns its id if it exists."""
        if port_id not in self._port_states:
            state = PortState.read(connection, port_id)
            if state.port is None:
                return []
            port_id = state.port["id"]
            self._port_states.setdefault(port_id, state)
        return [port_id]

    def _record_binding(self, connection: sa.Connection, row: Any, operation: Operation) -> None:  # noqa: ANN401
        if row.status == constants.INACTIVE and operation is Operation.DELETE:
            self._inactive_deletion_port_ids.update(self._read_port(connection, row.port_id))
        # An activation also updates the row that becomes active.
        if row.status == constants.INACTIVE or (not row.host and operation is not Operation.UPDATE):
            return
        port_ids = self._read_port(connection, row.port_id)
        self._rebound_port_ids.update(port_ids)
        if operation is Operation.DELETE:
            self._unbound_port_ids.update(port_ids)

    def _record_group(self, connection: sa.Connection, kind: Kind, row: Any, operation: Operation) -> None:  # noqa: ANN401
        if operation is Operation.INSERT:
            conversion.check_project_id(row.project_id)
        for group in self._find_group(connection, kind, row.id):
            if operation is Operation.DELETE:
                self._changes.revoked_grants[group].add(ALL_GRANTS)
                self._changes.emptied.add(group)
            else:
                self._changes.written.add(group)
            if operation is Operation.INSERT:
                self._new_groups.add(group)

    def _record_item(self, groups: list[Resource], grant: str, operation: Operation) -> None:
        """A deletion leaves nothing pending, because its row and its revocation disappear together."""
        for group in groups:
            if operation is Operation.DELETE:
                self._changes.revoked_grants[group].add(grant)
            else:
                self._changes.written.add(group)
            if operation is Operation.INSERT:
                self._added_item_counts[group] += 1

    def _derive_port_changes(self, connection: sa.Connection, port_id: str, previous_state: PortState) -> None:
        changes, vm, placement = self._changes, Resource(Kind.VM, port_id), Resource(Kind.PLACEMENT, port_id)
        state = PortState.read(connection, port_id)
        if (port := state.port or previous_state.port) is None:
            return
        if state.list_dhcp_addresses() != previous_state.list_dhcp_addresses():
            self._dhcp_network_ids.add(port["network_id"])
        # A port that has been filtered keeps its VM.
        if not (state.is_filtered or previous_state.is_filtered or journal.find_entry(connection, vm)):
            return
        if state.port is None:
            changes.revoked_grants[vm].add(ALL_GRANTS)
            changes.emptied.add(vm)
            return
        if port_id in self._changed_port_ids:
            self._derive_vm_changes(connection, port, previous_state, state)
        has_new_vm = previous_state.port is not None and state.is_filtered and not previous_state.is_filtered
        if port_id in self._unbound_port_ids and records.read_binding(connection, port_id).host is None:
            changes.revoked_grants[placement].add(ALL_GRANTS)
        elif port_id in self._rebound_port_ids or has_new_vm:
            changes.written.add(placement)
        # An inactive binding's host can still forward while the placement that has replaced it is pending.
        if port_id in self._inactive_deletion_port_ids and journal.select_pending(connection, [placement]):
            changes.revoked_grants[placement].add(INACTIVE_BINDING_GRANT)

    def _derive_vm_changes(
        self, connection: sa.Connection, port: Record, previous_state: PortState, state: PortState
    ) -> None:
        changes, vm = self._changes, Resource(Kind.VM, port["id"])
        inputs, previous_inputs = state.list_inputs(), previous_state.list_inputs()
        added_inputs = inputs - previous_inputs
        if inputs > previous_inputs and added_inputs <= records.read_slaac_addresses(connection, port["id"]):
            # Neutron has already committed the subnet, so this transaction must be neither refused nor repeated.
            changes.written.add(vm)
            return
        if added_inputs:
            validation.validate_port(connection, port)
        joined_group_ids = [group_id for group_id in port["security_groups"] if group_id in added_inputs]
        for policy in set(records.list_resources(connection, Kind.POLICY, joined_group_ids)) - changes.written:
            if (entry := journal.find_entry(connection, policy)) is None or entry.enforced_revision == 0:
                changes.unenforced_policies.add(policy)
        if removed_grants := previous_state.grants - state.grants:
            changes.revoked_grants[vm] |= removed_grants if state.grants else {ALL_GRANTS}
        has_only_lost_grants = removed_grants and not added_inputs and state.grants <= previous_state.grants
        (changes.emptied if has_only_lost_grants else changes.written).add(vm)
        unfiltered_policy = Resource.from_project(Kind.POLICY, port["project_id"], UNFILTERED_POLICY_NAME)
        is_attached = unfiltered_policy.id in state.grants - previous_state.grants
        if (
            is_attached
            and unfiltered_policy not in changes.written
            and not journal.find_entry(connection, unfiltered_policy)
        ):
            changes.written.add(unfiltered_policy)
            changes.added_policy_counts[port["project_id"]] += 1
            changes.added_rule_counts[port["project_id"]] += len(conversion.UNFILTERED_RULES)
