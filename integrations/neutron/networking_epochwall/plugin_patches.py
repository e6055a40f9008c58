"""Changes ML2's plugin where Neutron has no extension point (journal/neutron-driver-follows-rows.md)."""

import copy
import functools
from collections.abc import Callable, Collection
from contextvars import ContextVar
from typing import Any

import sqlalchemy as sa
from neutron.db import address_group_db
from neutron.db.models.address_group import AddressGroup
from neutron.plugins.ml2.plugin import Ml2Plugin
from neutron_lib.callbacks import registry
from neutron_lib.context import Context
from neutron_lib.db import api as db_api
from sqlalchemy import orm

from . import records
from .database import run_transaction
from .resources import Kind, Resource

Method = Callable[..., object]
CallRunner = Callable[[Callable[[], object], Context, Collection[Resource]], object]

WRITE_METHODS = (
    *("create_address_group", "update_address_group", "delete_address_group", "add_addresses", "remove_addresses"),
    *("create_security_group", "create_security_group_bulk", "update_security_group", "delete_security_group"),
    *("create_security_group_rule", "create_security_group_rule_bulk", "delete_security_group_rule"),
    *("create_port", "create_port_bulk", "update_port", "delete_port"),
    *("create_port_binding", "update_port_binding", "delete_port_binding", "activate"),
    *("create_subnet", "create_subnet_bulk", "update_subnet", "delete_subnet", "delete_network"),
)
# The repeat of an update changes no row, and must still wait for the first attempt's change. For each such method: the
# resource's table, and the index after `context` and the name of the parameter with its id.
UPDATE_METHODS = {
    "update_address_group": (records.ADDRESS_GROUPS, 0, "id"),
    "update_security_group": (records.GROUPS, 0, "id"),
    "update_port": (records.PORTS, 0, "id"),
    "update_port_binding": (records.PORTS, 1, "port_id"),
}
# Neutron commits each address by itself in these, so a failure would leave a part of the request stored.
ADDRESS_METHODS = ("create_address_group", "add_addresses", "remove_addresses")
DEFERRED_EVENTS: ContextVar[list[Callable[[], None]] | None] = ContextVar("epochwall_events", default=None)


class DeferringRegistry:
    """Replaces `registry` in `address_group_db`, so that its subscribers still learn only of committed changes."""

    @staticmethod
    def publish(*arguments: Any, **keywords: Any) -> None:  # noqa: ANN401
        publish_event = functools.partial(registry.publish, *arguments, **keywords)
        if (events := DEFERRED_EVENTS.get()) is None:
            publish_event()
        else:
            events.append(publish_event)


def install_patches(run_call: CallRunner) -> None:
    vars(address_group_db)["registry"] = DeferringRegistry
    for name in WRITE_METHODS:
        method = getattr(Ml2Plugin, name)
        setattr(
            Ml2Plugin,
            name,
            _wrap_call(name, _wrap_transaction(method) if name in ADDRESS_METHODS else method, run_call),
        )


def _list_subjects(connection: sa.Connection, table: sa.Table, neutron_id: str) -> list[Resource]:
    if table is not records.PORTS:
        return records.list_resources(
            connection, Kind.POLICY if table is records.GROUPS else Kind.ADDRESS_SET, [neutron_id]
        )
    port = records.find_row(connection, table, neutron_id)
    return [] if port is None else [Resource(Kind.VM, port["id"]), Resource(Kind.PLACEMENT, port["id"])]


def _copy_argument(value: object) -> object:
    return copy.deepcopy(value) if isinstance(value, dict | list) else value


def _wrap_call(name: str, method: Method, run_call: CallRunner) -> Method:
    @functools.wraps(method)
    def call_method(plugin: object, context: Context, *arguments: Any, **keywords: Any) -> object:  # noqa: ANN401
        def run_attempt() -> object:
            """A method can modify its request body."""
            copied_keywords = {keyword: _copy_argument(value) for keyword, value in keywords.items()}
            return method(plugin, context, *map(_copy_argument, arguments), **copied_keywords)

        subjects: list[Resource] = []
        if name in UPDATE_METHODS:
            table, index, keyword = UPDATE_METHODS[name]
            subjects = run_transaction(_list_subjects, table, keywords.get(keyword) or arguments[index])
        return run_call(run_attempt, context, subjects)

    return call_method


def _expire_addresses(session: orm.Session, _: object) -> None:
    """The methods read a group's addresses again after changing them, and expect a new session for that."""
    for row in list(session.identity_map.values()):
        if isinstance(row, AddressGroup):
            session.expire(row, ["addresses"])


def _wrap_transaction(method: Method) -> Method:
    @functools.wraps(method)
    def call_method(plugin: object, context: Context, *arguments: object, **keywords: object) -> object:
        if DEFERRED_EVENTS.get() is not None:
            return method(plugin, context, *arguments, **keywords)
        events: list[Callable[[], None]] = []
        token = DEFERRED_EVENTS.set(events)
        try:
            with db_api.CONTEXT_WRITER.using(context) as session:
                sa.event.listen(session, "after_flush_postexec", _expire_addresses)
                result = method(plugin, context, *arguments, **keywords)
        finally:
            DEFERRED_EVENTS.reset(token)
        for publish_event in events:
            publish_event()
        return result

    return call_method
