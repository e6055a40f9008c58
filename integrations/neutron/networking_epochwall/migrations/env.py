"""The Alembic environment that `neutron-db-manage` runs."""

from alembic import context
from neutron.db.migration.connection import DBConnection

VERSION_TABLE = "alembic_version_epochwall"
url = vars(context.config)["neutron_config"].database.connection

if context.is_offline_mode():
    context.configure(url=url, dialect_name="mysql", version_table=VERSION_TABLE)
    with context.begin_transaction():
        context.run_migrations()
else:
    with DBConnection(url, context.config.attributes.get("connection")) as connection:
        context.configure(connection=connection, version_table=VERSION_TABLE)
        with context.begin_transaction():
            context.run_migrations()
