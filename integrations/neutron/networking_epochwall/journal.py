"""The driver's two tables in Neutron's database.

`RESOURCES` has a counter for each resource. A change increments it in Neutron's own transaction. A writer increments
it too, reads the resource in the same transaction, and sends the value as `source_revision`. So a write with a
greater value contains every change that was committed before a write with a lower one began.

`REVOCATIONS` has the grants that a request is about to remove. Writes omit them already. The request renews its
rows while it runs.
"""

import json
import time
import uuid
from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from datetime import datetime

import sqlalchemy as sa
from sqlalchemy.dialects import mysql

from .resources import Kind, Resource

METADATA = sa.MetaData()
RESOURCES = sa.Table(
    "epochwall_resources",
    METADATA,
    sa.Column("kind", sa.String(16), primary_key=True),
    sa.Column("id", sa.String(128), primary_key=True),
    sa.Column("revision", sa.BigInteger, nullable=False),
    sa.Column("enforced_revision", sa.BigInteger, nullable=False),
    # Of the body that `enforced_revision` wrote. For a placement, the VM's state for which the last step was planned.
    sa.Column("digest", sa.String(64)),
    # Null if `revision` is enforced, and otherwise the time of the last increment.
    sa.Column("pending_time", sa.DateTime, index=True),
)
REVOCATIONS = sa.Table(
    "epochwall_revocations",
    METADATA,
    sa.Column("id", sa.String(36), primary_key=True),
    sa.Column("kind", sa.String(16), nullable=False),
    sa.Column("resource_id", sa.String(128), nullable=False),
    sa.Column("grants", sa.Text, nullable=False),
    sa.Column("creation_time", sa.DateTime, nullable=False, key="renewal_time"),
)
# A revocation that has not been renewed for this long is abandoned.
REVOCATION_LIFETIME_S = 10


@dataclass(frozen=True)
class Entry:
    revision: int
    enforced_revision: int
    digest: str | None

    @property
    def is_pending(self) -> bool:
        return self.enforced_revision < self.revision


@dataclass(frozen=True)
class Revocation:
    resource: Resource
    grants: frozenset[str]
    id: str = field(default_factory=lambda: str(uuid.uuid4()))
    renewal_time: datetime | None = None


def _match_resource(resource: Resource) -> sa.ColumnElement[bool]:
    return (RESOURCES.c.kind == resource.kind.value) & (RESOURCES.c.id == resource.id)


def _match_age(column: sa.Column[object], min_age_s: int) -> sa.ColumnElement[bool]:
    return column <= sa.func.timestampadd(sa.text("SECOND"), -min_age_s, sa.func.utc_timestamp())


def mark_pending(connection: sa.Connection, resources: Iterable[Resource], min_revision: int = 1) -> None:
    now = sa.func.utc_timestamp()
    for resource in sorted(resources):
        insertion = mysql.insert(RESOURCES).values(
            kind=resource.kind.value, id=resource.id, revision=min_revision, enforced_revision=0, pending_time=now
        )
        next_revision = sa.func.greatest(RESOURCES.c.revision + 1, min_revision)
        connection.execute(insertion.on_duplicate_key_update(revision=next_revision, pending_time=now))


def allocate_revision(connection: sa.Connection, resource: Resource, min_revision: int) -> int:
    """Must be the first statement of its transaction, so that the snapshot is taken under the row's lock."""
    # The clock decides no order. It only skips the values that a restored database or a removed row has forgotten.
    mark_pending(connection, [resource], max(min_revision, time.time_ns() // 1_000_000))
    return int(connection.execute(sa.select(RESOURCES.c.revision).where(_match_resource(resource))).scalar_one())


def find_entry(connection: sa.Connection, resource: Resource) -> Entry | None:
    row = connection.execute(sa.select(RESOURCES).where(_match_resource(resource))).first()
    return None if row is None else Entry(row.revision, row.enforced_revision, row.digest)


def record_enforcement(connection: sa.Connection, resource: Resource, revision: int, digest: str | None) -> None:
    """A `digest` of None means that the resource does not exist."""
    is_latest = RESOURCES.c.revision == revision
    if digest is None:
        remove_entry(connection, resource, revision)
    connection.execute(
        sa.update(RESOURCES)
        .where(_match_resource(resource), RESOURCES.c.enforced_revision < revision, RESOURCES.c.revision >= revision)
        .values(
            enforced_revision=revision,
            digest=digest,
            pending_time=sa.case((is_latest, sa.null()), else_=RESOURCES.c.pending_time),
        )
    )


def begin_placement(connection: sa.Connection, resource: Resource) -> tuple[int, str | None]:
    """Returns a new revision, and the VM's state for which the last step was planned."""
    revision = allocate_revision(connection, resource, 0)
    return revision, connection.scalar(sa.select(RESOURCES.c.digest).where(_match_resource(resource)))


def record_step(connection: sa.Connection, resource: Resource, revision: int, state: str | None) -> bool:
    """Returns False if the binding has changed, or another writer has begun, since `revision` was allocated."""
    update = sa.update(RESOURCES).where(_match_resource(resource), RESOURCES.c.revision == revision)
    return connection.execute(update.values(digest=state)).rowcount == 1


def remove_entry(connection: sa.Connection, resource: Resource, revision: int) -> None:
    """Changes nothing if the resource has changed, or another writer has begun, since `revision` was allocated."""
    connection.execute(sa.delete(RESOURCES).where(_match_resource(resource), RESOURCES.c.revision == revision))


def select_pending(connection: sa.Connection, resources: Iterable[Resource]) -> list[Resource]:
    return [resource for resource in resources if (entry := find_entry(connection, resource)) and entry.is_pending]


def list_pending(connection: sa.Connection, min_age_s: int) -> list[Resource]:
    query = sa.select(RESOURCES.c.kind, RESOURCES.c.id).where(_match_age(RESOURCES.c.pending_time, min_age_s))
    return [Resource(Kind(row.kind), row.id) for row in connection.execute(query.order_by(RESOURCES.c.pending_time))]


def add_revocations(connection: sa.Connection, revocations: Collection[Revocation]) -> None:
    mark_pending(connection, {revocation.resource for revocation in revocations})
    rows = [
        {
            "id": it.id,
            "kind": it.resource.kind.value,
            "resource_id": it.resource.id,
            "grants": json.dumps(sorted(it.grants)),
        }
        for it in revocations
    ]
    connection.execute(sa.insert(REVOCATIONS).values(renewal_time=sa.func.utc_timestamp()), rows)


def renew_revocations(connection: sa.Connection, revocation_ids: Collection[str]) -> None:
    is_current = ~_match_age(REVOCATIONS.c.renewal_time, REVOCATION_LIFETIME_S)
    update = sa.update(REVOCATIONS).where(REVOCATIONS.c.id.in_(revocation_ids), is_current)
    connection.execute(update.values(renewal_time=sa.func.utc_timestamp()))


def remove_revocation(connection: sa.Connection, revocation: Revocation) -> bool:
    """Returns False if another transaction has removed it."""
    return connection.execute(sa.delete(REVOCATIONS).where(REVOCATIONS.c.id == revocation.id)).rowcount == 1


def list_revocations(connection: sa.Connection, *conditions: sa.ColumnElement[bool]) -> list[Revocation]:
    return [
        Revocation(Resource(Kind(kind), resource_id), frozenset(json.loads(grants)), revocation_id, renewal_time)
        for revocation_id, kind, resource_id, grants, renewal_time in connection.execute(
            sa.select(REVOCATIONS).where(*conditions)
        )
    ]


def list_abandoned_revocations(connection: sa.Connection) -> list[Revocation]:
    return list_revocations(connection, _match_age(REVOCATIONS.c.renewal_time, REVOCATION_LIFETIME_S))


def read_withheld_grants(connection: sa.Connection, resource: Resource) -> defaultdict[Resource, set[str]]:
    """Returns those of `resource`. For a policy it also returns those of the others, which its rules can name."""
    conditions = [REVOCATIONS.c.kind == resource.kind.value]
    if resource.kind != Kind.POLICY:
        conditions.append(REVOCATIONS.c.resource_id == resource.id)
    grants: defaultdict[Resource, set[str]] = defaultdict(set)
    for revocation in list_revocations(connection, *conditions):
        grants[revocation.resource] |= revocation.grants
    return grants
