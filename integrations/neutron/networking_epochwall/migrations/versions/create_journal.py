"""Creates the journal's tables."""

import sqlalchemy as sa
from alembic import op

revision = "epochwall_journal"
down_revision = None
branch_labels = ("expand",)


def upgrade() -> None:
    op.create_table(
        "epochwall_resources",
        sa.Column("kind", sa.String(16), primary_key=True),
        sa.Column("id", sa.String(128), primary_key=True),
        sa.Column("revision", sa.BigInteger, nullable=False),
        sa.Column("enforced_revision", sa.BigInteger, nullable=False),
        sa.Column("digest", sa.String(64)),
        sa.Column("pending_time", sa.DateTime, index=True),
        mysql_engine="InnoDB",
    )
    op.create_table(
        "epochwall_revocations",
        sa.Column("id", sa.String(36), primary_key=True),
        sa.Column("kind", sa.String(16), nullable=False),
        sa.Column("resource_id", sa.String(128), nullable=False),
        sa.Column("grants", sa.Text, nullable=False),
        sa.Column("creation_time", sa.DateTime, nullable=False),
        mysql_engine="InnoDB",
    )
