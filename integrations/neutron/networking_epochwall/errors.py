"""The driver's failures as Neutron's API reports them."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager

from neutron_lib import exceptions

from .client import EpochwallError, RefusalError
from .conversion import InexpressibleError

LOG = logging.getLogger(__name__)


class EpochwallInexpressible(exceptions.BadRequest):
    message = "Epochwall cannot enforce this: %(reason)s."

    def __init__(self, reason: object) -> None:
        exceptions.NeutronException.__init__(self, reason=reason)


class EpochwallNotEnforced(exceptions.ServiceUnavailable):
    message = "Epochwall has not confirmed the change, so repeat the request: %(reason)s."

    def __init__(self, reason: object) -> None:
        exceptions.NeutronException.__init__(self, reason=reason)


class EpochwallConflict(exceptions.Conflict):
    message = "Epochwall has not confirmed the change, so repeat the request: %(reason)s."

    def __init__(self, reason: object) -> None:
        exceptions.NeutronException.__init__(self, reason=reason)


class EpochwallQuotaExceeded(exceptions.Conflict):
    message = "Epochwall's quota would be exceeded: %(reason)s."

    def __init__(self, reason: object) -> None:
        exceptions.NeutronException.__init__(self, reason=reason)


@contextmanager
def translate_errors(
    failure_type: type[EpochwallNotEnforced | EpochwallConflict] = EpochwallNotEnforced,
) -> Iterator[None]:
    try:
        yield
    except InexpressibleError as error:
        raise EpochwallInexpressible(reason=error) from error
    except EpochwallError as error:
        # The details name store nodes and hosts, which a project's users must not see.
        LOG.warning("A request fails: %s", error)
        raise failure_type(reason=error.code if isinstance(error, RefusalError) else "timeout") from error
