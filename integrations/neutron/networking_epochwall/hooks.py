"""Joins Neutron's requests to the journal: validate and record before the commit, and enforce before the response.

A request that removes a grant enforces that before its commit. So whatever Neutron no longer shows is not enforced.
"""

import contextlib
import weakref
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import sqlalchemy as sa
from neutron_lib.callbacks import events, registry
from neutron_lib.callbacks import resources as resource_types
from neutron_lib.context import Context
from neutron_lib.db import api as db_api
from oslo_db import exception as db_exceptions
from sqlalchemy import orm

from . import conversion, journal, records, validation
from .client import CallOptions, EpochwallError
from .conversion import ALL_GRANTS, InexpressibleError
from .database import run_transaction
from .errors import EpochwallNotEnforced, translate_errors
from .journal import Revocation
from .resources import Kind, Resource
from .synchronizer import Synchronizer

Payload = events.DBEventPayload
# neutron-lib takes `cancellable` from the first subscriber of a priority, so no other may use this one.
PRIORITY = 55550123
FILTER_FIELDS = {
    "admin_state_up",
    "allowed_address_pairs",
    "device_owner",
    "fixed_ips",
    "mac_address",
    "port_security_enabled",
    "security_groups",
}


@dataclass
class RequestState:
    """What a request keeps between its events about one resource, also across Neutron's retries."""

    enforced_revocations: list[Revocation] = field(default_factory=list)
    has_revoked: bool = False
    proposed_revocation: Revocation | None = None
    revision_constraint: Any = None


def _find_rule_policy(connection: sa.Connection, rule_id: str) -> Resource | None:
    rule = records.find_row(connection, records.RULES, rule_id)
    return None if rule is None else records.list_resources(connection, Kind.POLICY, [rule["security_group_id"]])[0]


class Hooks:
    def __init__(self, synchronizer: Synchronizer, timeout_s: int) -> None:
        self._synchronizer = synchronizer
        self._timeout_s = timeout_s
        self._states: weakref.WeakKeyDictionary[Context, dict[str, RequestState]] = weakref.WeakKeyDictionary()

    def subscribe_handlers(self) -> None:
        group, rule = resource_types.SECURITY_GROUP, resource_types.SECURITY_GROUP_RULE
        address_group_type, port = resource_types.ADDRESS_GROUP, resource_types.PORT
        writes = (events.AFTER_CREATE, events.AFTER_UPDATE)
        for handler, types, event_names in (
            (self._revoke_group, [group], [events.BEFORE_DELETE]),
            (self._revoke_rule, [rule], [events.BEFORE_DELETE]),
            (self._revoke_port, [port], [events.BEFORE_DELETE]),
            (self._begin_port_update, [port], [events.BEFORE_UPDATE]),
            (self._record_port_update, [port], [events.PRECOMMIT_UPDATE]),
            (self._commit_deletion, [group, rule, port], [events.PRECOMMIT_DELETE]),
            (self._withdraw_revocations, [group, rule, port], [events.ABORT_DELETE, events.ABORT_UPDATE]),
            (self._enforce_group, [group], writes),
            (self._enforce_rule, [rule], [events.AFTER_CREATE]),
            (self._enforce_address_group, [address_group_type], writes),
            (self._enforce_port, [port], writes),
            (self._take_state, [rule], [events.AFTER_DELETE]),
            (self._remove_group, [group], [events.AFTER_DELETE]),
            (self._remove_address_group, [address_group_type], [events.AFTER_DELETE]),
            (self._remove_port, [port], [events.AFTER_DELETE]),
        ):
            for resource_type in types:
                for event_name in event_names:
                    registry.subscribe(_wrap_handler(handler), resource_type, event_name, PRIORITY, cancellable=True)
        # Address groups and a new group's default rules have no event inside their transactions.
        db_api.sqla_listen(orm.Session, "before_flush", self._revoke_addresses)
        db_api.sqla_listen(orm.Session, "after_flush", _record_flushed_rows)
        db_api.sqla_listen(orm.Session, "after_rollback", self._withdraw_rolled_back_revocations)

    def _create_options(self, context: Context | None) -> CallOptions:
        return CallOptions.from_timeout(self._timeout_s, (context and context.user_id) or None)

    def _get_state(self, payload: Payload) -> RequestState:
        return self._states.setdefault(payload.context, {}).setdefault(payload.resource_id, RequestState())

    def _take_state(self, payload: Payload) -> RequestState:
        return self._states.get(payload.context, {}).pop(payload.resource_id, RequestState())

    def _revoke_grants(self, payload: Payload, resource: Resource, grants: frozenset[str]) -> None:
        revocation = Revocation(resource, grants)
        self._synchronizer.enforce_revocation(revocation, self._create_options(payload.context))
        state = self._get_state(payload)
        state.enforced_revocations.append(revocation)
        state.has_revoked = True

    def _revoke_group(self, payload: Payload) -> None:
        for policy in run_transaction(records.list_resources, Kind.POLICY, [payload.resource_id]):
            self._revoke_grants(payload, policy, frozenset([ALL_GRANTS]))

    def _revoke_rule(self, payload: Payload) -> None:
        if policy := run_transaction(_find_rule_policy, payload.resource_id):
            self._revoke_grants(payload, policy, frozenset([payload.resource_id]))

    def _revoke_port(self, payload: Payload) -> None:
        if conversion.is_filtered(payload.metadata["port"]):
            self._revoke_grants(payload, Resource(Kind.VM, payload.resource_id), frozenset([ALL_GRANTS]))

    def _revoke_addresses(self, session: orm.Session, *_: object) -> None:
        for row in session.deleted:
            if _get_table(row) is records.ADDRESSES:
                connection = session.connection()
                for address_set in records.list_resources(connection, Kind.ADDRESS_SET, [row.address_group_id]):
                    if records.list_referrers(connection, address_set):
                        revocation = Revocation(address_set, frozenset([row.address]))
                        with translate_errors():
                            options = self._create_options(session.info.get("using_context"))
                            self._synchronizer.enforce_revocation(revocation, options)
                        _commit_revocation(connection, revocation)

    def _begin_port_update(self, payload: Payload) -> None:
        state, context = self._get_state(payload), payload.context
        if (revocation := state.proposed_revocation) is None:
            state.revision_constraint = context.get_transaction_constraint()
            return
        state.proposed_revocation = None
        if (constraint := state.revision_constraint) is not None:
            # The first attempt has consumed the request's If-Match.
            context.set_transaction_constraint(
                constraint.resource, constraint.resource_id, constraint.if_revision_match
            )
        self._revoke_grants(payload, revocation.resource, revocation.grants)

    def _record_port_update(self, payload: Payload) -> None:
        """Only now is the update known to be valid. If it removes grants, it is retried after their revocation."""
        if FILTER_FIELDS.isdisjoint(payload.request_body):
            return
        connection, vm = payload.context.session.connection(), Resource(Kind.VM, payload.resource_id)
        previous_port, port, state = payload.states[0], payload.desired_state, self._get_state(payload)
        if not conversion.is_filtered(previous_port) and not conversion.is_filtered(port):
            return
        grants = validation.validate_port(connection, port)
        try:
            removed_grants = validation.list_port_grants(connection, previous_port) - grants
        except InexpressibleError:
            removed_grants = set()
        if removed_grants.difference(*(revocation.grants for revocation in state.enforced_revocations)):
            state.proposed_revocation = Revocation(vm, frozenset(removed_grants))
            raise db_exceptions.RetryRequest(EpochwallNotEnforced(reason="the port changes concurrently"))
        self._commit_revocations(payload)
        journal.mark_pending(connection, [vm])

    def _commit_deletion(self, payload: Payload) -> None:
        state = self._get_state(payload)
        if state.has_revoked and not state.enforced_revocations:
            raise EpochwallNotEnforced(reason="a rollback has withdrawn the revocation")
        self._commit_revocations(payload)

    def _commit_revocations(self, payload: Payload) -> None:
        for revocation in self._get_state(payload).enforced_revocations:
            _commit_revocation(payload.context.session.connection(), revocation)

    def _withdraw_revocations(self, payload: Payload) -> None:
        """Another subscriber has refused the request."""
        for revocation in self._take_state(payload).enforced_revocations:
            self._synchronizer.withdraw_revocation(revocation)
            self._synchronizer.enforce_pending(revocation.resource, self._create_options(payload.context))

    def _withdraw_rolled_back_revocations(self, session: orm.Session) -> None:
        """If Neutron retries the request, it revokes the grants again."""
        context = session.info.get("using_context")
        for state in self._states.get(context, {}).values() if context is not None else ():
            while state.enforced_revocations:
                self._synchronizer.withdraw_revocation(state.enforced_revocations.pop())

    def _enforce_resources(self, payload: Payload, *resources: Resource) -> None:
        # A bulk creation of groups publishes its events before its commit. No port has those groups yet.
        if not db_api.is_session_active(payload.context.session):
            options = self._create_options(payload.context)
            for resource in resources:
                self._synchronizer.enforce_pending(resource, options)

    def _enforce_group(self, payload: Payload) -> None:
        # Even a read can create a project's default group. The first port that needs it writes it.
        if not payload.metadata.get("is_default"):
            self._enforce_resources(payload, _get_resource(Kind.POLICY, payload))

    def _enforce_rule(self, payload: Payload) -> None:
        group_id = payload.latest_state["security_group_id"]
        self._enforce_resources(payload, *run_transaction(records.list_resources, Kind.POLICY, [group_id]))

    def _enforce_address_group(self, payload: Payload) -> None:
        self._enforce_resources(payload, _get_resource(Kind.ADDRESS_SET, payload))

    def _enforce_port(self, payload: Payload) -> None:
        self._take_state(payload)
        self._enforce_resources(payload, *(Resource(kind, payload.resource_id) for kind in (Kind.VM, Kind.PLACEMENT)))

    def _remove_group(self, payload: Payload) -> None:
        self._remove_resource(payload, _get_resource(Kind.POLICY, payload))

    def _remove_address_group(self, payload: Payload) -> None:
        self._remove_resource(payload, _get_resource(Kind.ADDRESS_SET, payload))

    def _remove_port(self, payload: Payload) -> None:
        self._remove_resource(payload, Resource(Kind.VM, payload.resource_id))

    def _remove_resource(self, payload: Payload, resource: Resource) -> None:
        """The resource grants nothing any more, so a failure is left to the worker."""
        self._take_state(payload)
        with contextlib.suppress(EpochwallError):
            self._enforce_resources(payload, resource)


def _get_table(row: object) -> sa.FromClause:
    return orm.object_mapper(row).local_table


def _get_resource(kind: Kind, payload: Payload) -> Resource:
    return Resource.from_project(kind, payload.latest_state["project_id"], payload.resource_id)


def _wrap_handler(handler: Callable[[Payload], object]) -> Callable[..., None]:
    def handle_event(*_: object, payload: Payload) -> None:
        with translate_errors():
            handler(payload)

    return handle_event


def _commit_revocation(connection: sa.Connection, revocation: Revocation) -> None:
    if not journal.remove_revocation(connection, revocation):
        raise EpochwallNotEnforced(reason="the request has stalled, and its revocation was withdrawn")


def _record_flushed_rows(session: orm.Session, _: object) -> None:
    group_kinds: dict[sa.FromClause, Kind] = {table: kind for kind, table in records.TABLES.items()}
    resources: set[Resource] = set()
    new_rows = session.new
    with translate_errors():
        for row in (*new_rows, *session.dirty, *session.deleted):
            is_new = row in new_rows
            if kind := group_kinds.get(_get_table(row)):
                if is_new:
                    conversion.check_project_id(row.project_id)
                resources.add(Resource.from_project(kind, row.project_id, row.id))
            elif _get_table(row) is records.RULES and is_new:
                validation.validate_rule(session.connection(), row.id)
                resources.update(records.list_resources(session.connection(), Kind.POLICY, [row.security_group_id]))
            elif _get_table(row) is records.DEFAULT_RULES and is_new:
                conversion.convert_rule(dict(row), "template", is_stateful=True)
            elif _get_table(row) is records.ADDRESSES:
                if is_new:
                    conversion.convert_prefix(row.address)
                resources.update(records.list_resources(session.connection(), Kind.ADDRESS_SET, [row.address_group_id]))
    if resources:
        journal.mark_pending(session.connection(), resources)
