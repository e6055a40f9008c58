"""`neutron-db-manage upgrade --contract` needs this branch in every project."""

revision = "epochwall_contract"
down_revision = None
branch_labels = ("contract",)


def upgrade() -> None:
    """There is nothing to remove yet."""
