"""Writes the desired state of single resources to Epochwall, and waits for its enforcement."""

import dataclasses

import sqlalchemy as sa

from . import content, conversion, desired_state, journal, placement_writer, records
from .client import CallOptions, Client, JsonObject, RefusalError
from .database import run_transaction
from .resources import Kind, Resource

SUPERSEDED_WRITE_CODES = {"stale-source-revision", "source-revision-conflict"}
EMPTY_BODIES: dict[Kind, JsonObject] = {Kind.POLICY: {"rules": []}, Kind.ADDRESS_SET: {"addresses": []}}


def _list_pending_dependencies(connection: sa.Connection, resource: Resource) -> list[Resource]:
    """Omits a policy's remote groups: it needs only their members, and two groups can name each other."""
    dependencies = records.list_dependencies(connection, resource)
    return journal.select_pending(connection, (item for item in dependencies if item.kind != resource.kind))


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
        """Returns once every change that the journal has for `resource`, and for what it names, is enforced."""
        refusal = None
        # They come first, because they can still have grants that Neutron lacks. A refused one has lost those.
        for dependency in run_transaction(_list_pending_dependencies, resource):
            try:
                self.enforce_pending(dependency, options)
            except RefusalError as error:
                refusal = error
        try:
            if run_transaction(journal.select_pending, [resource]):
                self._write_resource(resource, options)
        except RefusalError:
            self._write_intersection(resource, options, must_confirm=False)
            raise
        if refusal is not None:
            raise refusal

    def enforce_removals(self, resource: Resource, options: CallOptions) -> None:
        """Returns once the hosts enforce no grant that `resource` lacks, even if the store refuses the rest of it."""
        try:
            self._write_resource(resource, options)
        except RefusalError:
            self._write_intersection(resource, options, must_confirm=True)

    def read_history(self, options: CallOptions) -> str:
        """Returns a value that changes with each restore or recovery of the store."""
        return str(self.client.read_resource("/v1/identity", options)["history"])

    def find_stored(self, resource: Resource, options: CallOptions) -> JsonObject | None:
        return self.client.find_resource(resource.path, _select_tenant(options, resource))

    def _write_resource(self, resource: Resource, options: CallOptions) -> None:
        """Returns once the hosts enforce the state that `resource` had at some time after the call began."""
        if resource.kind == Kind.PLACEMENT:
            if self.find_stored(resource, options) is None:
                self._write_resource(Resource(Kind.VM, resource.id), options)
            placement_writer.enforce_placement(self.client, resource, options)
            return
        if resource.kind != Kind.VM and not conversion.is_tenant_id(resource.tenant):
            # Release 0.4 has marked it, and the store cannot have it.
            run_transaction(journal.remove_entry, resource, run_transaction(journal.allocate_revision, resource, 0))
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

    def _write_intersection(self, resource: Resource, options: CallOptions, must_confirm: bool) -> None:
        """Removes the stored grants that `resource` lacks, and adds none. It stays pending.

        With `must_confirm` it writes even if there are none, which waits for earlier writes and refuses late ones.
        """
        if resource.kind == Kind.PLACEMENT:
            placement_writer.remove_unbound_hosts(self.client, resource, options, must_confirm)
            return
        min_revision = 0
        while True:
            history = self._get_history(options)
            revision, body = run_transaction(_prepare_write, resource, min_revision)
            stored = self.find_stored(resource, options)
            if not must_confirm and not content.has_extra_grants(resource.kind, stored, body):
                return
            intersection = None if stored is None else content.intersect_grants(resource.kind, stored, body)
            version = 0 if stored is None else stored["spec_version" if resource.kind == Kind.VM else "version"]
            try:
                self._send_write(resource, intersection, revision, history, options, version)
            except RefusalError as error:
                if error.code == "history-mismatch":
                    self._history = None
                elif error.code in SUPERSEDED_WRITE_CODES:
                    min_revision = error.problem.get("source_revision", revision) + 1
                elif error.status != 412:
                    raise
            else:
                return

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
        expected_version: int | None = None,
    ) -> None:
        """An `expected_version` of 0 requires that the resource does not exist. For a VM it is the `spec_version`."""
        options = _select_tenant(options, resource)
        query: dict[str, str | int] = {"if_history": history}
        if resource.kind == Kind.VM and expected_version is not None:
            query["if_spec_version"], expected_version = expected_version, None
        if body is None:
            method, query["source_revision"] = "DELETE", revision
        else:
            method, body = "PUT", body | {"source_revision": revision}
        self.client.enforce_write(method, resource.path, body, options, query, expected_version=expected_version)

    def _create_missing_dependencies(self, body: JsonObject, options: CallOptions) -> list[Resource]:
        """Creates them empty, because two groups can name each other."""
        missing_dependencies = [
            dependency
            for dependency in sorted(conversion.list_dependencies(body))
            if self.find_stored(dependency, options) is None
        ]
        for dependency in missing_dependencies:
            self._create_empty(dependency, options)
        return missing_dependencies

    def _create_empty(self, resource: Resource, options: CallOptions) -> None:
        """The resource stays pending."""
        history = self._get_history(options)
        revision, body = run_transaction(_prepare_write, resource, 0)
        if body is not None:
            try:
                self._send_write(resource, EMPTY_BODIES[resource.kind], revision, history, options, expected_version=0)
            except RefusalError as error:
                if error.status != 412 and error.code not in SUPERSEDED_WRITE_CODES:
                    raise
