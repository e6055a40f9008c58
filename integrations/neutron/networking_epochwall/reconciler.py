"""Finishes the changes that requests have left pending, and finds the differences that the journal does not have."""

import logging
import time
from concurrent.futures import ThreadPoolExecutor

import sqlalchemy as sa

from . import desired_state, journal, records
from .client import CallOptions, EpochwallError, JsonObject
from .database import run_transaction
from .placement import plan_step
from .resources import Kind, Resource
from .synchronizer import Synchronizer

LOG = logging.getLogger(__name__)
REPLAY_THREAD_COUNT = 8
# A newer entry is left to its request.
MIN_REPLAY_AGE_S = 3
# How long after its timeout a request may commit a revocation.
REVOCATION_MARGIN_S = 60


def _list_differences(connection: sa.Connection, resource: Resource, stored: JsonObject | None) -> list[Resource]:
    """Only a write with another `source_revision` can change a resource, so its content need not be read."""
    body, entry = desired_state.build_body(connection, resource), journal.find_entry(connection, resource)
    if body is None:
        return [] if stored is None else [resource]
    is_equal = (
        stored is not None
        and entry is not None
        and (entry.enforced_revision, entry.digest) == (stored["source_revision"], desired_state.compute_digest(body))
    )
    differences = [] if is_equal else [resource]
    if resource.kind == Kind.VM and plan_step(
        stored or {"latest_epoch": 0}, records.read_binding(connection, resource.id)
    ):
        differences.append(Resource(Kind.PLACEMENT, resource.id))
    return differences


class Reconciler:
    def __init__(self, synchronizer: Synchronizer, timeout_s: int, comparison_interval_s: int) -> None:
        self._synchronizer = synchronizer
        self._timeout_s = timeout_s
        self._comparison_interval_s = comparison_interval_s
        self._compared_history: str | None = None
        self._next_comparison_time = 0.0

    def replay_journal(self, min_age_s: int = MIN_REPLAY_AGE_S) -> int:
        """Returns the number of resources that could not be enforced."""
        for revocation in run_transaction(journal.list_revocations, self._timeout_s + REVOCATION_MARGIN_S):
            LOG.warning("A request has abandoned its revocation in %s, so the grants return", revocation.resource.path)
            self._synchronizer.withdraw_revocation(revocation)
        resources = run_transaction(journal.list_pending, min_age_s)
        if resources:
            # During an outage this fails once, and not for each resource in turn.
            self._synchronizer.read_history(CallOptions.from_timeout(self._timeout_s))
        with ThreadPoolExecutor(REPLAY_THREAD_COUNT) as pool:
            return list(pool.map(self._replay_resource, resources)).count(False)

    def compare_if_due(self) -> None:
        """A comparison is due at the start, after each interval, and after a restore of the store."""
        history = self._synchronizer.read_history(CallOptions.from_timeout(self._timeout_s))
        if history != self._compared_history or time.monotonic() >= self._next_comparison_time:
            self.compare_resources()
            self._compared_history = history
            self._next_comparison_time = time.monotonic() + self._comparison_interval_s

    def compare_resources(self) -> int:
        """Marks each resource that differs as pending, and returns their number."""
        difference_count = 0
        for kind in (Kind.ADDRESS_SET, Kind.POLICY, Kind.VM):
            stored_items = {
                resource: item
                for item in self._synchronizer.client.list_resources(f"/v1/{kind}", self._timeout_s)
                if (resource := Resource(kind, item["id"])).is_neutron_owned and "source_revision" in item
            }
            if kind == Kind.VM:
                expected_resources = run_transaction(records.list_vms)
            else:
                expected_resources = run_transaction(records.list_resources, kind)
            for resource in {*stored_items, *expected_resources}:
                if differences := run_transaction(_list_differences, resource, stored_items.get(resource)):
                    run_transaction(journal.mark_pending, differences)
                    difference_count += len(differences)
        LOG.info("Epochwall differs from Neutron in %d resources", difference_count)
        return difference_count

    def _replay_resource(self, resource: Resource) -> bool:
        try:
            self._synchronizer.enforce_pending(resource, CallOptions.from_timeout(self._timeout_s))
        except EpochwallError as error:
            LOG.warning("%s %s stays pending: %s", resource.kind, resource.id, error)
            return False
        return True
