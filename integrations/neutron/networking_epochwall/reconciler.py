"""Finishes the changes that requests have left pending, and finds the differences that the journal does not have."""

import logging
import time
from collections.abc import Callable, Set
from concurrent.futures import ThreadPoolExecutor

import sqlalchemy as sa

from . import content, desired_state, journal, records, revocations
from .client import CallOptions, EpochwallError, JsonObject
from .database import run_transaction
from .placement import plan_step
from .resources import Kind, Resource
from .synchronizer import Synchronizer

LOG = logging.getLogger(__name__)
REPLAY_THREAD_COUNT = 8
# A newer entry is left to its request.
MIN_REPLAY_AGE_S = 3
# A placement on a stopped host stays pending, and must not delay the worker's other entries for long.
PLACEMENT_REPLAY_TIMEOUT_S = 3


def _list_differences(connection: sa.Connection, resource: Resource, stored: JsonObject | None) -> list[Resource]:
    body, entry = desired_state.build_body(connection, resource), journal.find_entry(connection, resource)
    if body is None:
        return [] if stored is None else [resource]
    # Equal content is only committed. The journal shows that it is enforced.
    is_equal = (
        stored is not None
        and entry is not None
        and (entry.enforced_revision, entry.digest)
        == (stored.get("source_revision"), desired_state.compute_digest(body))
        and content.has_content(resource.kind, stored, body)
    )
    differences = [] if is_equal else [resource]
    if resource.kind == Kind.VM:
        binding = desired_state.build_binding(connection, resource.id)
        if binding.is_pending or plan_step(stored or {"latest_epoch": 0}, binding):
            differences.append(Resource(Kind.PLACEMENT, resource.id))
        if entry is None:
            _warn_about_address_pairs(connection, resource.id)
    return differences


def _warn_about_address_pairs(connection: sa.Connection, port_id: str) -> None:
    """The port is copied from a cloud whose former driver may not have counted address pairs as members."""
    port = records.find_port(connection, port_id)
    if port is not None and (pairs := [pair["ip_address"] for pair in port["allowed_address_pairs"]]):
        for policy in desired_state.list_policies(connection, port):
            if records.list_referrers(connection, policy):
                message = "Port %s: rules that name group %s also match the address pairs %s, which ML2/OVN does not"
                LOG.warning(message, port_id, policy.neutron_id, ", ".join(pairs))


def _is_driver_owned(resource: Resource, stored: JsonObject, owned_policy_ids: Set[str]) -> bool:
    """A VM that `cluster reconcile` has created has no `source_revision`, but it has only the driver's policies."""
    has_owned_policies = bool(stored.get("policies")) and owned_policy_ids >= set(stored["policies"])
    return resource.is_neutron_owned and ("source_revision" in stored or has_owned_policies)


class Reconciler:
    def __init__(
        self,
        synchronizer: Synchronizer,
        timeout_s: int,
        comparison_interval_s: int,
        bind_port: Callable[[str], None] | None = None,
    ) -> None:
        """`bind_port` needs Neutron's plugin. Without it, an unfinished binding is only awaited."""
        self._bind_port = bind_port
        self._synchronizer = synchronizer
        self._timeout_s = timeout_s
        self._comparison_interval_s = comparison_interval_s
        self._compared_history: str | None = None
        self._next_comparison_time = 0.0

    def replay_journal(
        self, min_age_s: int = MIN_REPLAY_AGE_S, placement_timeout_s: int = PLACEMENT_REPLAY_TIMEOUT_S
    ) -> int:
        """Returns the number of resources that could not be enforced."""
        revocations.withdraw_abandoned_revocations()
        resources = run_transaction(journal.list_pending, min_age_s)
        if resources:
            # During an outage this fails once, and not for each resource in turn.
            self._synchronizer.read_history(CallOptions.from_timeout(self._timeout_s))
        with ThreadPoolExecutor(REPLAY_THREAD_COUNT) as pool:
            timeouts_s = (placement_timeout_s if it.kind == Kind.PLACEMENT else self._timeout_s for it in resources)
            return list(pool.map(self._replay_resource, resources, timeouts_s)).count(False)

    def wait_for_revocations(self) -> None:
        """Until a revocation is committed or withdrawn, the hosts allow less than Neutron shows."""
        timeout_s = self._timeout_s + journal.REVOCATION_LIFETIME_S
        revocations.wait_for_revocations(run_transaction(journal.list_revocations), timeout_s, lambda *_: False)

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
        owned_policy_ids: set[str] = set()
        for kind in (Kind.ADDRESS_SET, Kind.POLICY, Kind.VM):
            items = self._synchronizer.client.list_resources(f"/v1/{kind}", self._timeout_s)
            stored_items = {
                resource: item
                for item in items
                if _is_driver_owned(resource := Resource(kind, item["id"]), item, owned_policy_ids)
            }
            if kind == Kind.POLICY:
                owned_policy_ids = {policy.id for policy in stored_items}
            if kind == Kind.VM:
                expected_resources = run_transaction(records.list_vms)
            else:
                expected_resources = run_transaction(records.list_resources, kind)
            for resource in {*stored_items, *expected_resources}:
                stored = stored_items.get(resource)
                if stored is not None and kind != Kind.VM:
                    # Only the list of VMs has the content.
                    stored = self._synchronizer.find_stored(resource, CallOptions.from_timeout(self._timeout_s))
                if differences := run_transaction(_list_differences, resource, stored):
                    run_transaction(journal.mark_pending, differences)
                    difference_count += len(differences)
        LOG.info("Epochwall differs from Neutron in %d resources", difference_count)
        return difference_count

    def _replay_resource(self, resource: Resource, timeout_s: int) -> bool:
        try:
            is_unbound = (
                resource.kind == Kind.PLACEMENT and run_transaction(records.read_binding, resource.id).is_pending
            )
            if is_unbound and self._bind_port is not None:
                self._bind_port(resource.id)
            self._synchronizer.enforce_pending(resource, CallOptions.from_timeout(timeout_s))
        except Exception as error:
            # No failure may cancel the other resources.
            is_unexpected = not isinstance(error, EpochwallError)
            LOG.warning("%s %s stays pending: %s", resource.kind, resource.id, error, exc_info=is_unexpected)
            return False
        return True
