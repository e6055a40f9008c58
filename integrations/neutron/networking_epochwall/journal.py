"""The driver's two tables in Neutron's database.

`RESOURCES` has a counter for each resource. A change increments it in Neutron's own transaction. A writer increments
it too, reads the resource in the same transaction, and sends the value as `source_revision`. So a write with a
greater value contains every change that was committed before a write with a lower one began.

`REVOCATIONS` has the grants that a request is about to remove. Writes omit them already.
"""

import json
import time
import uuid
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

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
    # Of the body that `enforced_revision` wrote.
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
    sa.Column("creation_time", sa.DateTime, nullable=False),
)


@dataclass(frozen=True)
class Entry:
    revision: int
    enforced_revision: int
    digest: str | None


@dataclass(frozen=True)
class Revocation:
    resource: Resource
    grants: frozenset[str]
    id: str = field(default_factory=lambda: str(uuid.uuid4()))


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
        connection.execute(sa.delete(RESOURCES).where(_match_resource(resource), is_latest))
    connection.execute(
        sa.update(RESOURCES)
        .where(_match_resource(resource), RESOURCES.c.enforced_revision < revision, RESOURCES.c.revision >= revision)
        .values(
            enforced_revision=revision,
            digest=digest,
            pending_time=sa.case((is_latest, sa.null()), else_=RESOURCES.c.pending_time),
        )
    )


def list_pending(connection: sa.Connection, min_age_s: int) -> list[Resource]:
    query = sa.select(RESOURCES.c.kind, RESOURCES.c.id).where(_match_age(RESOURCES.c.pending_time, min_age_s))
    return [Resource(Kind(row.kind), row.id) for row in connection.execute(query.order_by(RESOURCES.c.pending_time))]


def add_revocation(connection: sa.Connection, revocation: Revocation) -> None:
    mark_pending(connection, [revocation.resource])
    connection.execute(
        sa.insert(REVOCATIONS).values(
            id=revocation.id,
            kind=revocation.resource.kind.value,
            resource_id=revocation.resource.id,
            grants=json.dumps(sorted(revocation.grants)),
            creation_time=sa.func.utc_timestamp(),
        )
    )


def remove_revocation(connection: sa.Connection, revocation: Revocation) -> bool:
    """Returns False if another transaction has removed it."""
    return connection.execute(sa.delete(REVOCATIONS).where(REVOCATIONS.c.id == revocation.id)).rowcount == 1


def list_revocations(connection: sa.Connection, min_age_s: int | None = None) -> list[Revocation]:
    query = sa.select(REVOCATIONS)
    if min_age_s is not None:
        query = query.where(_match_age(REVOCATIONS.c.creation_time, min_age_s))
    return [
        Revocation(Resource(Kind(row.kind), row.resource_id), frozenset(json.loads(row.grants)), row.id)
        for row in connection.execute(query)
    ]


def read_withheld_grants(connection: sa.Connection) -> defaultdict[Resource, set[str]]:
    grants: defaultdict[Resource, set[str]] = defaultdict(set)
    for revocation in list_revocations(connection):
        grants[revocation.resource] |= revocation.grants
    return grants
