"""Keeps a bound port DOWN, and so its guest paused, until its gate is open and its TAP is attached."""

import logging
import time
from concurrent.futures import ThreadPoolExecutor

from neutron.db import provisioning_blocks
from neutron_lib import constants
from neutron_lib import context as neutron_context
from neutron_lib.callbacks import resources as resource_types
from neutron_lib.plugins import directory

from . import records
from .client import CallOptions, Client, EpochwallError
from .conversion import Record
from .database import run_transaction
from .resources import Kind, Resource

LOG = logging.getLogger(__name__)
# During a live migration, Neutron tells Nova only of this entity's completion, and Nova waits for that.
ENTITY = provisioning_blocks.L2_AGENT_ENTITY
FORWARDING_STATES = {"open", "lossy"}
THREAD_COUNT = 8
QUERY_TIMEOUT_S = 4
# A port is polled again after this fraction of the time for which it has waited.
BACKOFF_RATIO = 0.1
MAX_POLL_INTERVAL_S = 30


def block_port(context: neutron_context.Context, port_id: str) -> None:
    provisioning_blocks.add_provisioning_component(context, port_id, resource_types.PORT, ENTITY)


def bind_port(port_id: str) -> None:
    """Completes a binding whose request has ended between ML2's two commits."""
    directory.get_plugin().get_bound_port_context(neutron_context.get_admin_context(), port_id)


class Provisioner:
    def __init__(self, client: Client) -> None:
        self._client = client
        # By port id: the times of the first poll and of the next.
        self._poll_times: dict[str, tuple[float, float]] = {}

    def release_ready_ports(self) -> None:
        ports, now = run_transaction(records.list_blocked_ports, ENTITY), time.monotonic()
        self._poll_times = {port["id"]: self._poll_times.get(port["id"], (now, now)) for port in ports}
        due_ports = [port for port in ports if self._poll_times[port["id"]][1] <= now]
        for port in due_ports:
            first_time = self._poll_times[port["id"]][0]
            interval_s = min((now - first_time) * BACKOFF_RATIO, MAX_POLL_INTERVAL_S)
            self._poll_times[port["id"]] = first_time, now + interval_s
        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            list(pool.map(self._release_if_ready, due_ports))

    def _release_if_ready(self, port: Record) -> None:
        context, port_id = neutron_context.get_admin_context(), port["id"]
        binding = run_transaction(records.read_binding, port_id)
        if binding.host is None:
            return
        if not port["admin_state_up"]:
            if port["status"] != constants.PORT_STATUS_DOWN:
                directory.get_plugin().update_port_status(context, port_id, constants.PORT_STATUS_DOWN)
        elif self._is_forwarding(port_id, binding.host):
            provisioning_blocks.provisioning_complete(context, port_id, resource_types.PORT, ENTITY)

    def _is_forwarding(self, port_id: str, host: str) -> bool:
        path = f"{Resource(Kind.VM, port_id).path}/ports"
        try:
            answer = self._client.read_resource(path, CallOptions.from_timeout(QUERY_TIMEOUT_S))
        except EpochwallError as error:
            LOG.debug("The state of port %s is unknown: %s", port_id, error)
            return False
        return answer["host"] == host and answer["nics"][0]["state"] in FORWARDING_STATES
