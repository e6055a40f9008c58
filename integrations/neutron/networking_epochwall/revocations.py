"""The rows that withhold a request's grants between their removal from the hosts and Neutron's commit."""

import logging
import threading
import time
from collections.abc import Callable, Collection, Mapping, Set

import sqlalchemy as sa

from . import journal, records
from .client import DeadlineError
from .conversion import ALL_GRANTS
from .database import run_transaction
from .errors import EpochwallConflict
from .journal import Revocation
from .resources import Kind, Resource

LOG = logging.getLogger(__name__)
Grants = Mapping[Resource, Set[str]]
RENEWAL_INTERVAL_S = 0.5
POLL_INTERVAL_S = 0.05
# The column holds 64 KiB.
MAX_GRANTS_PER_ROW = 1000


def list_affected(connection: sa.Connection, revocations: Collection[Revocation]) -> set[Resource]:
    """Deleting a security group also deletes the rules that name it."""
    resources = {revocation.resource for revocation in revocations}
    for revocation in revocations:
        if revocation.resource.kind == Kind.POLICY and ALL_GRANTS in revocation.grants:
            resources.update(records.list_referrers(connection, revocation.resource))
    return resources


def _withdraw_revocations(connection: sa.Connection, revocations: Collection[Revocation]) -> set[Resource]:
    """Their requests can then no longer commit. Returns the resources whose grants must be written again."""
    resources = list_affected(connection, [item for item in revocations if journal.remove_revocation(connection, item)])
    journal.mark_pending(connection, resources)
    return resources


def withdraw_abandoned_revocations() -> None:
    if revocations := run_transaction(journal.list_abandoned_revocations):
        for resource in run_transaction(_withdraw_revocations, revocations):
            LOG.warning("A request has abandoned its revocation in %s, so the grants return", resource.path)


def wait_for_revocations(
    revocations: Collection[Revocation], timeout_s: float, is_settled: Callable[[Revocation, Revocation], bool]
) -> None:
    """Returns once each is committed or withdrawn, or `is_settled` accepts its earlier and its present row."""
    deadline, awaited = time.monotonic() + timeout_s, {revocation.id: revocation for revocation in revocations}
    while awaited:
        withdraw_abandoned_revocations()
        rows = run_transaction(journal.list_revocations, journal.REVOCATIONS.c.id.in_(awaited))
        awaited = {row.id: awaited[row.id] for row in rows if not is_settled(awaited[row.id], row)}
        if awaited and time.monotonic() >= deadline:
            raise DeadlineError(f"another request is still revoking grants in {rows[0].resource.path}")
        time.sleep(POLL_INTERVAL_S if awaited else 0)


class HeldRevocations:
    """The revocations of one request. A thread renews them until `withdraw_remaining`."""

    def __init__(self) -> None:
        self._revocations: list[Revocation] = []
        self._stop_event = threading.Event()

    def find_missing_grants(self, grants: Grants) -> Grants:
        held_grants = self._collect_grants()
        return {
            resource: missing_grants
            for resource, required_grants in grants.items()
            if ALL_GRANTS not in (held := held_grants.get(resource, set()))
            and (missing_grants := required_grants - held)
        }

    def add_grants(self, grants: Grants) -> set[Resource]:
        """Returns the resources that must be written before the grants are revoked."""
        revocations = []
        for resource, resource_grants in sorted(grants.items()):
            items = [ALL_GRANTS] if ALL_GRANTS in resource_grants else sorted(resource_grants)
            for index in range(0, len(items), MAX_GRANTS_PER_ROW):
                revocations.append(Revocation(resource, frozenset(items[index : index + MAX_GRANTS_PER_ROW])))
        if not self._revocations:
            threading.Thread(target=self._renew_rows, name="epochwall-revocations", daemon=True).start()
        self._revocations += revocations
        run_transaction(journal.add_revocations, revocations)
        # A rule that is committed after this listing is written without the revoked group.
        return run_transaction(list_affected, revocations)

    def commit_grants(self, connection: sa.Connection, grants: Grants) -> set[Resource]:
        """Deletes the rows in the transaction that removes `grants`. Returns the resources that had more withheld."""
        for revocation in self._revocations:
            if revocation.resource in grants and not journal.remove_revocation(connection, revocation):
                raise EpochwallConflict(reason="the request has stalled, and its revocation was withdrawn")
        return {
            resource
            for resource, held_grants in self._collect_grants().items()
            if resource in grants and not held_grants <= grants[resource]
        }

    def forget_grants(self, grants: Grants) -> None:
        """Call it once the transaction of `commit_grants` has committed."""
        self._revocations = [revocation for revocation in self._revocations if revocation.resource not in grants]

    def withdraw_remaining(self) -> set[Resource]:
        """Returns the resources whose grants must be written again."""
        self._stop_event.set()
        revocations, self._revocations = self._revocations, []
        return run_transaction(_withdraw_revocations, revocations) if revocations else set()

    def _collect_grants(self) -> dict[Resource, set[str]]:
        grants: dict[Resource, set[str]] = {}
        for revocation in self._revocations:
            grants.setdefault(revocation.resource, set()).update(revocation.grants)
        return grants

    def _renew_rows(self) -> None:
        while not self._stop_event.wait(RENEWAL_INTERVAL_S):
            run_transaction(journal.renew_revocations, [revocation.id for revocation in self._revocations])
