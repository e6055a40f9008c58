"""Joins Neutron's transactions to the journal: validate and record before the commit, and enforce before the response.

A transaction that removes grants commits only once they are revoked, so what Neutron no longer shows is not enforced.
Its first attempt shows that the request is valid and which grants it removes. That attempt is rolled back, the grants
are revoked while no row is locked, and the plugin's method runs again.
"""

import contextlib
import functools
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

import sqlalchemy as sa
from neutron_lib.context import Context
from neutron_lib.db import api as db_api
from sqlalchemy import orm

from . import journal, records, revocations, validation
from .changes import EARLY_INSERTION_TABLES, TRACKED_COLUMNS, Changes, Operation, RowRecorder
from .client import CallOptions, EpochwallError
from .conversion import ALL_GRANTS
from .database import run_transaction
from .errors import EpochwallConflict, EpochwallNotEnforced, translate_errors
from .journal import Revocation
from .resources import Kind, Resource
from .revocations import Grants, HeldRevocations
from .synchronizer import Synchronizer

MAX_ATTEMPT_COUNT = 10
THREAD_COUNT = 8
# The transaction holds its locks for this long during an outage.
QUOTA_TIMEOUT_S = 2
# Keys of `Session.info`.
RECORDER_KEY, COMMIT_KEY = "epochwall_recorder", "epochwall_commit"


class RevocationRequiredError(Exception):
    """Rolls back a transaction whose removed grants are not revoked yet."""


@dataclass
class Call:
    """One call of a method of the plugin. A nested call passes its resources on to the outermost one."""

    written: set[Resource] = field(default_factory=set)
    emptied: set[Resource] = field(default_factory=set)
    held_revocations: HeldRevocations = field(default_factory=HeldRevocations)
    missing_grants: Grants = field(default_factory=dict)


CURRENT_CALL: ContextVar[Call | None] = ContextVar("epochwall_call", default=None)


class Hooks:
    def __init__(self, synchronizer: Synchronizer, timeout_s: int) -> None:
        self._synchronizer = synchronizer
        self._timeout_s = timeout_s

    def subscribe_handlers(self) -> None:
        for event_name in ("before_insert", "after_insert", "before_update", "before_delete"):
            db_api.sqla_listen(orm.Mapper, event_name, functools.partial(_record_row, event_name))
        db_api.sqla_listen(orm.Session, "before_commit", self._prepare_commit)
        db_api.sqla_listen(orm.Session, "after_commit", _record_commit)
        db_api.sqla_listen(orm.Session, "after_transaction_end", _end_transaction)

    def run_call(self, method: Callable[[], object], context: Context, subjects: Collection[Resource]) -> object:
        """Returns the result of `method` once its changes are enforced, and the earlier changes of `subjects`."""
        if getattr(context, "transaction_ctx", None) is not None:
            return method()
        outer_call = CURRENT_CALL.get()
        call = Call() if outer_call is None else Call(outer_call.written, outer_call.emptied)
        token = CURRENT_CALL.set(call)
        try:
            result = self._repeat_method(method, context, call)
        finally:
            CURRENT_CALL.reset(token)
            call.written |= call.held_revocations.withdraw_remaining()
        if outer_call is None:
            self._enforce_call(call, context, subjects)
        return result

    def _repeat_method(self, method: Callable[[], object], context: Context, call: Call) -> object:
        constraint = context.get_transaction_constraint()
        for _ in range(MAX_ATTEMPT_COUNT):
            call.missing_grants = {}
            try:
                return method()
            except Exception:
                # Neutron can have wrapped the `RevocationRequiredError`.
                if not call.missing_grants:
                    raise
            self._revoke_grants(call.held_revocations, call.missing_grants, context)
            if constraint is not None:
                # The attempt has consumed the request's If-Match.
                context.set_transaction_constraint(
                    constraint.resource, constraint.resource_id, constraint.if_revision_match
                )
        raise EpochwallNotEnforced(reason="the resource changes concurrently")

    def _revoke_grants(self, held_revocations: HeldRevocations, grants: Grants, context: Context | None) -> None:
        # Neutron answers 409 for each driver's refusal to delete a security group.
        deletes_group = any(item.kind == Kind.POLICY and ALL_GRANTS in grants[item] for item in grants)
        with translate_errors(EpochwallConflict if deletes_group else EpochwallNotEnforced):
            self._write_resources(self._synchronizer.enforce_removals, held_revocations.add_grants(grants), context)

    def _enforce_call(self, call: Call, context: Context, subjects: Collection[Resource]) -> None:
        with translate_errors():
            if call.written or subjects:
                # A killed request's revocation would withhold what this call reports as enforced.
                awaited = run_transaction(_list_related_revocations, {*call.written, *subjects})
                revocations.wait_for_revocations(awaited, self._timeout_s, _is_renewed)
                earlier_resources = {*subjects, *(revocation.resource for revocation in awaited)}
                pending_resources = run_transaction(journal.select_pending, earlier_resources - call.emptied)
                self._write_resources(self._synchronizer.enforce_pending, {*call.written, *pending_resources}, context)
        with contextlib.suppress(EpochwallError):
            self._write_resources(self._synchronizer.enforce_pending, call.emptied - call.written, context)

    def _write_resources(
        self, write: Callable[[Resource, CallOptions], None], resources: Collection[Resource], context: Context | None
    ) -> None:
        """Each resource has its own timeout, because a subnet can have many ports. A failure cancels the rest."""

        def write_resource(resource: Resource) -> None:
            write(resource, CallOptions.from_timeout(self._timeout_s, (context and context.user_id) or None))

        for kind in Kind:
            with ThreadPoolExecutor(THREAD_COUNT) as pool:
                list(pool.map(write_resource, sorted(resource for resource in resources if resource.kind == kind)))

    def _prepare_commit(self, session: orm.Session) -> None:
        if session.in_nested_transaction():
            return
        session.flush()
        if (recorder := session.info.pop(RECORDER_KEY, None)) is None:
            return
        connection, call = session.connection(), CURRENT_CALL.get()
        with translate_errors():
            changes: Changes = recorder.derive_changes(connection)
        project_ids = {policy.tenant or "" for policy in changes.unenforced_policies}
        for project_id in project_ids.union(changes.added_policy_counts + changes.added_rule_counts):
            policies = [policy for policy in changes.unenforced_policies if policy.tenant == project_id]
            added_counts = changes.added_policy_counts[project_id], changes.added_rule_counts[project_id]
            options = CallOptions.from_timeout(min(self._timeout_s, QUOTA_TIMEOUT_S))
            validation.check_quota(connection, self._synchronizer.client, project_id, added_counts, policies, options)
        held_revocations = HeldRevocations() if call is None else call.held_revocations
        session.info[COMMIT_KEY] = call, held_revocations, changes
        if missing_grants := held_revocations.find_missing_grants(changes.revoked_grants):
            if call is not None:
                call.missing_grants = missing_grants
                raise RevocationRequiredError
            # Another plugin has opened the transaction. It cannot be repeated, so it waits with its rows locked.
            self._revoke_grants(held_revocations, missing_grants, None)
        changes.written |= held_revocations.commit_grants(connection, changes.revoked_grants)
        journal.mark_pending(connection, changes.written | changes.emptied | changes.deferred)


def _record_row(event_name: str, mapper: orm.Mapper[Any], connection: sa.Connection, row: object) -> None:
    table = mapper.local_table
    if table not in TRACKED_COLUMNS:
        return
    operation = Operation[event_name.partition("_")[2].upper()]
    if operation is Operation.INSERT and (event_name == "before_insert") != (table in EARLY_INSERTION_TABLES):
        return
    state = orm.attributes.instance_state(row)
    if operation is Operation.UPDATE and not any(
        state.attrs[mapper.get_property_by_column(table.c[name]).key].history.has_changes()
        for name in TRACKED_COLUMNS[table]
    ):
        return
    assert state.session is not None, "a session is flushing the row"
    with translate_errors():
        state.session.info.setdefault(RECORDER_KEY, RowRecorder()).record_row(connection, table, row, operation)


def _record_commit(session: orm.Session) -> None:
    if COMMIT_KEY in session.info:
        call, held_revocations, changes = session.info[COMMIT_KEY]
        held_revocations.forget_grants(changes.revoked_grants)
        if call is not None:
            call.written |= changes.written
            call.emptied |= changes.emptied


def _end_transaction(session: orm.Session, transaction: orm.SessionTransaction) -> None:
    if transaction.parent is None:
        session.info.pop(RECORDER_KEY, None)
        if COMMIT_KEY in session.info:
            call, held_revocations, _ = session.info.pop(COMMIT_KEY)
            if call is None:
                held_revocations.withdraw_remaining()


def _is_renewed(earlier: Revocation, present: Revocation) -> bool:
    """The revocation's request is running, so it is concurrent with this one."""
    return earlier.renewal_time != present.renewal_time


def _list_related_revocations(connection: sa.Connection, resources: set[Resource]) -> list[Revocation]:
    """Lists the revocations in `resources`, in their policies, and in what those name."""
    if not (candidates := journal.list_revocations(connection)):
        return []
    for _ in range(2):
        resources = resources.union(*(records.list_dependencies(connection, resource) for resource in resources))
    return [revocation for revocation in candidates if revocation.resource in resources]
