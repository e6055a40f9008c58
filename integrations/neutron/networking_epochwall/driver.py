"""The ML2 mechanism driver. It binds ports, installs the hooks, and supplies the workers."""

import logging
from collections.abc import Callable
from typing import Any, Literal
from urllib.parse import quote

from neutron import policy, worker
from neutron_lib.api.definitions import portbindings
from neutron_lib.callbacks import events, registry, resources
from neutron_lib.context import Context
from neutron_lib.plugins.ml2 import api
from oslo_config import cfg

from . import config, conversion, plugin_patches, provisioning, records
from .client import CallOptions, DeadlineError, EpochwallError, RefusalError
from .hooks import Hooks
from .reconciler import Reconciler
from .synchronizer import Synchronizer

LOG = logging.getLogger(__name__)
VIF_DETAILS = {
    portbindings.CAP_PORT_FILTER: True,
    portbindings.VIF_DETAILS_CONNECTIVITY: portbindings.CONNECTIVITY_L2,
    records.VIF_DETAILS_KEY: True,
}
BINDING_FIELDS = (portbindings.HOST_ID, portbindings.VIF_TYPE, portbindings.PROFILE)
HOST_QUERY_TIMEOUT_S = 3
PROVISIONING_INTERVAL_S = 0.25
RECONCILIATION_INTERVAL_S = 1


def _create_worker(function: Callable[[], object], interval_s: float) -> worker.PeriodicWorker:
    def run_function() -> None:
        """An exception would end the worker."""
        try:
            function()
        except EpochwallError as error:
            LOG.warning("%s will be repeated: %s", function.__name__, error)
        except Exception:
            LOG.exception("%s will be repeated", function.__name__)

    return worker.PeriodicWorker(run_function, interval_s, 0, desc=f"epochwall {function.__name__}")


def _load_access_policies(*_: object, **__: object) -> None:
    """Neutron loads them in a process's first request, and meanwhile denies concurrent requests with 404."""
    policy.init()
    # It loads neutron-lib's policies.
    Context()


class EpochwallMechanismDriver(api.MechanismDriver):
    def initialize(self) -> None:
        config.register_options()
        self._options = cfg.CONF[config.GROUP]
        self._client = config.create_client()
        self._synchronizer = Synchronizer(self._client)
        self._hooks = Hooks(self._synchronizer, self._options.timeout)
        self._hooks.subscribe_handlers()
        plugin_patches.install_patches(self._hooks.run_call)
        registry.subscribe(_load_access_policies, resources.PROCESS, events.AFTER_INIT)

    @property
    def connectivity(self) -> Literal["l2"]:
        return "l2"

    def get_workers(self) -> list[worker.PeriodicWorker]:
        reconciler = Reconciler(
            self._synchronizer, self._options.timeout, self._options.comparison_interval, provisioning.bind_port
        )
        return [
            _create_worker(reconciler.replay_journal, RECONCILIATION_INTERVAL_S),
            _create_worker(reconciler.compare_if_due, RECONCILIATION_INTERVAL_S),
            _create_worker(provisioning.Provisioner(self._client).release_ready_ports, PROVISIONING_INTERVAL_S),
        ]

    def bind_port(self, context: Any) -> None:  # noqa: ANN401
        port = context.current
        if port[portbindings.VNIC_TYPE] != portbindings.VNIC_NORMAL or not conversion.is_filtered(port):
            return
        for segment in context.segments_to_bind:
            names = {segment[api.NETWORK_TYPE], f"{segment[api.NETWORK_TYPE]}:{segment[api.PHYSICAL_NETWORK]}"}
            if names.intersection(self._options.segments) and self._may_have_agent(context.host):
                context.set_binding(segment[api.ID], portbindings.VIF_TYPE_TAP, VIF_DETAILS)
                return

    def update_port_precommit(self, context: Any) -> None:  # noqa: ANN401
        """Unlike `PRECOMMIT_UPDATE`, this also follows the commit or the activation of a binding."""
        port, previous_port = context.current, context.original
        changed_fields = {name for name, value in port.items() if previous_port.get(name) != value}
        if changed_fields & {*BINDING_FIELDS, "admin_state_up"} and records.VIF_DETAILS_KEY in (
            context.vif_details or {}
        ):
            provisioning.block_port(context.plugin_context, port["id"])

    def _may_have_agent(self, host: str) -> bool:
        """A running guest's port is bound again at times, so only a definite answer fails a binding."""
        try:
            self._client.read_resource(
                f"/v1/hosts/{quote(host, safe='')}", CallOptions.from_timeout(HOST_QUERY_TIMEOUT_S)
            )
        except RefusalError as error:
            LOG.warning("Cannot read host %s: %s", host, error)
            return error.status not in (400, 404)
        except DeadlineError as error:
            LOG.warning("Cannot read host %s: %s", host, error)
        return True
