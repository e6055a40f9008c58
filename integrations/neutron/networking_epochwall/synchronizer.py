"""Writes the desired state of single resources to Epochwall, and waits for its enforcement."""

import dataclasses

import sqlalchemy as sa

from . import conversion, desired_state, journal, records
from .client import CallOptions, Client, JsonObject, RefusalError
from .database import run_transaction
from .journal import Revocation
from .placement import plan_step
from .resources import Kind, Resource

SUPERSEDED_WRITE_CODES = {"stale-source-revision", "source-revision-conflict"}
# A placement call is repeated after these, because the VM has changed since it was read.
SUPERSEDED_STEP_CODES = {
    *("already-decided", "epoch-mismatch", "migration-in-progress", "not-found", "not-staged"),
    *("outcome-unknown", "rules-changed", "superseded"),
}
EMPTY_BODIES: dict[Kind, JsonObject] = {Kind.POLICY: {"rules": []}, Kind.ADDRESS_SET: {"addresses": []}}


def _list_affected(connection: sa.Connection, revocation: Revocation) -> list[Resource]:
    """Deleting a security group also deletes the rules that name it, for which Neutron publishes no event."""
    resource = revocation.resource
    if resource.kind != Kind.POLICY or conversion.ALL_GRANTS not in revocation.grants:
        return [resource]
    return sorted({resource, *records.list_referrers(connection, resource)})


def _withdraw_revocation(connection: sa.Connection, revocation: Revocation) -> None:
    if journal.remove_revocation(connection, revocation):
        journal.mark_pending(connection, _list_affected(connection, revocation))


def _prepare_write(connection: sa.Connection, resource: Resource, min_revision: int) -> tuple[int, JsonObject | None]:
    return journal.allocate_revision(connection, resource, min_revision), desired_state.build_body(connection, resource)


def _select_tenant(options: CallOptions, resource: Resource) -> CallOptions:
    return dataclasses.replace(options, tenant=resource.tenant)


class Synchronizer:
    """Any number of threads and processes may write the same resource. Each method raises `EpochwallError`."""

    def __init__(self, client: Client) -> None:
        self.client = client
        self._history: str | None = None

    def enforce_pending(self, resource: Resource, options: CallOptions) -> None:
        """Returns once every change that the journal has for `resource` is enforced."""
        entry = run_transaction(journal.find_entry, resource)
        if entry is not None and entry.enforced_revision < entry.revision:
            self.enforce_resource(resource, options)

    def enforce_resource(self, resource: Resource, options: CallOptions) -> None:
        """Returns once the hosts enforce the state that `resource` had at some time after the call began."""
        if resource.kind == Kind.PLACEMENT:
            self._enforce_placement(resource, options)
            return
        created_dependencies: list[Resource] = []
        first_revision, min_revision, has_been_refused = 0, 0, False
        while True:
            history = self._get_history(options)
            revision, body = run_transaction(_prepare_write, resource, min_revision)
            first_revision = first_revision or revision
            try:
                self._send_write(resource, body, revision, history, options)
            except RefusalError as error:
                if error.code == "history-mismatch":
                    self._history = None
                elif error.code in SUPERSEDED_WRITE_CODES:
                    # The greater value can predate a restore of Neutron's database, so only the journal proves it.
                    entry = run_transaction(journal.find_entry, resource)
                    if entry is not None and entry.enforced_revision >= first_revision:
                        break
                    min_revision = error.problem.get("source_revision", revision) + 1
                elif body is None and error.code in ("policy-attached", "referenced"):
                    # It must grant nothing meanwhile, and two deleted groups can name each other.
                    self._write_empty(resource, options, is_creation=False)
                    raise
                else:
                    dependencies = self._create_missing_dependencies(body or {}, options)
                    # The second attempt covers a dependency that another writer has created meanwhile.
                    if has_been_refused and not dependencies:
                        raise
                    created_dependencies += dependencies
                    has_been_refused = True
            else:
                run_transaction(journal.record_enforcement, resource, revision, desired_state.compute_digest(body))
                break
        for dependency in created_dependencies:
            self.enforce_pending(dependency, options)

    def enforce_revocation(self, revocation: Revocation, options: CallOptions) -> None:
        """Removes the grants from Epochwall while Neutron still has them. A failure leaves them granted."""
        run_transaction(journal.add_revocation, revocation)
        try:
            # A rule that is committed after this listing is written without the revoked group.
            for resource in run_transaction(_list_affected, revocation):
                self.enforce_resource(resource, options)
        except Exception:
            self.withdraw_revocation(revocation)
            raise

    def withdraw_revocation(self, revocation: Revocation) -> None:
        """The request can then no longer commit, and the worker writes the grants again."""
        run_transaction(_withdraw_revocation, revocation)

    def read_history(self, options: CallOptions) -> str:
        """Returns a value that changes with each restore or recovery of the store."""
        return str(self.client.read_resource("/v1/identity", options)["history"])

    def _get_history(self, options: CallOptions) -> str:
        history = self._history = self._history or self.read_history(options)
        return history

    def _send_write(
        self,
        resource: Resource,
        body: JsonObject | None,
        revision: int,
        history: str,
        options: CallOptions,
        must_be_absent: bool = False,
    ) -> None:
        options = _select_tenant(options, resource)
        fence, query = {"source_revision": revision}, {"if_history": history}
        if body is None:
            self.client.enforce_write("DELETE", resource.path, None, options, {**query, **fence})
        else:
            self.client.enforce_write("PUT", resource.path, body | fence, options, query, must_be_absent=must_be_absent)

    def _create_missing_dependencies(self, body: JsonObject, options: CallOptions) -> list[Resource]:
        """Creates them empty, because two groups can name each other."""
        missing_dependencies = [
            dependency
            for dependency in sorted(conversion.list_dependencies(body))
            if self.client.find_resource(dependency.path, _select_tenant(options, dependency)) is None
        ]
        for dependency in missing_dependencies:
            self._write_empty(dependency, options, is_creation=True)
        return missing_dependencies

    def _write_empty(self, resource: Resource, options: CallOptions, is_creation: bool) -> None:
        """Creates a resource that should exist, or else empties one that should not. It stays pending."""
        history = self._get_history(options)
        revision, body = run_transaction(_prepare_write, resource, 0)
        if is_creation == (body is not None):
            try:
                self._send_write(resource, EMPTY_BODIES[resource.kind], revision, history, options, is_creation)
            except RefusalError as error:
                if error.status != 412 and error.code not in SUPERSEDED_WRITE_CODES:
                    raise

    def _enforce_placement(self, resource: Resource, options: CallOptions) -> None:
        revision = run_transaction(journal.allocate_revision, resource, 0)
        if (vm := self.client.find_resource(resource.path, options)) is None:
            self.enforce_resource(Resource(Kind.VM, resource.id), options)
            vm = self.client.find_resource(resource.path, options)
        # The VM is read before the binding, so a step for an outdated binding names an outdated epoch.
        while vm is not None and (step := plan_step(vm, run_transaction(records.read_binding, resource.id))):
            try:
                self.client.enforce_write("POST", f"{resource.path}/{step.operation}", step.body, options)
            except RefusalError as error:
                if error.code not in SUPERSEDED_STEP_CODES:
                    raise
            vm = self.client.find_resource(resource.path, options)
        # A placement is compared with the VM itself, so it needs no row once it is enforced.
        run_transaction(journal.record_enforcement, resource, revision, None)
