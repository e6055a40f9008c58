"""Transactions of the driver's own, which are independent of any that the current request has open."""

from collections.abc import Callable
from typing import Concatenate, ParamSpec, TypeVar

import sqlalchemy as sa
from neutron_lib.db import api as db_api

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


def run_transaction(
    function: Callable[Concatenate[sa.Connection, Parameters], Result],
    *arguments: Parameters.args,
    **keywords: Parameters.kwargs,
) -> Result:
    """Runs on the primary database, and again after a deadlock or a lost connection."""

    def run_once() -> Result:
        with db_api.get_writer_session() as session, session.begin():
            return function(session.connection(), *arguments, **keywords)

    result: Result = db_api.retry_db_errors(run_once)()
    return result
