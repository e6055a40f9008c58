"""Sends the steps that bring a VM to its port's binding, and waits for their enforcement.

Before a step is sent, the placement's row records the VM's state that it is planned for. While the VM has that state,
the step can still arrive, so a writer that has nothing else to do ends the state.
"""

import random
import time
from collections.abc import Callable

from . import desired_state, journal
from .client import RETRY_DELAY_S, CallOptions, Client, DeadlineError, JsonObject, RefusalError
from .database import run_transaction
from .placement import Binding, Step, describe_state, plan_fence, plan_removal, plan_step
from .resources import Resource

Planner = Callable[[JsonObject, Binding], Step | None]
# A step is planned again after these, because the VM has changed since it was read.
SUPERSEDED_STEP_CODES = {
    *("already-decided", "epoch-mismatch", "migration-in-progress", "not-staged"),
    *("outcome-unknown", "rules-changed", "superseded"),
}
# The store cannot confirm the VM's last placement after these.
UNCONFIRMED_CODES = SUPERSEDED_STEP_CODES | {"history-replaced", "not-found"}


def enforce_placement(client: Client, resource: Resource, options: CallOptions) -> None:
    """Returns once the hosts enforce the binding that the port had at some time after the call began."""
    revision = _send_steps(client, resource, options, plan_step, must_confirm=True)
    # A placement is compared with the VM itself, so it needs no row once it is enforced.
    run_transaction(journal.remove_entry, resource, revision)


def remove_unbound_hosts(client: Client, resource: Resource, options: CallOptions, must_confirm: bool) -> None:
    """Removes the VM from a host that its binding lacks, and adds no host. The placement stays pending.

    With `must_confirm` it also waits for the earlier steps if it has none to send.
    """
    _send_steps(client, resource, options, plan_removal, must_confirm)


def _send_steps(client: Client, resource: Resource, options: CallOptions, plan: Planner, must_confirm: bool) -> int:
    """Returns the revision at which `plan` had no further step."""
    while True:
        # This wait leaves the row alone, so that the worker takes it for old, and binds the port.
        while run_transaction(desired_state.build_binding, resource.id).is_pending:
            if time.monotonic() >= options.deadline:
                raise DeadlineError(f"port {resource.id} is unbound; neutron-periodic-workers will bind it")
            time.sleep(RETRY_DELAY_S)
        if (revision := _advance_placement(client, resource, options, plan, must_confirm)) is not None:
            return revision


def _advance_placement(
    client: Client, resource: Resource, options: CallOptions, plan: Planner, must_confirm: bool
) -> int | None:
    """Sends at most one step. Returns the placement's revision if none was needed."""
    revision, step_state = run_transaction(journal.begin_placement, resource)
    # The VM is read before the binding, so a step for an outdated binding names an outdated epoch.
    vm = client.find_resource(resource.path, options)
    binding = run_transaction(desired_state.build_binding, resource.id)
    if vm is not None:
        if binding.is_pending:
            return None
        step = plan(vm, binding)
        if (
            step is None
            and must_confirm
            and (step_state == describe_state(vm) or not _confirm_placement(client, resource, vm, options))
        ):
            step = plan_fence(vm)
        if step is not None:
            if run_transaction(journal.record_step, resource, revision, describe_state(vm)):
                _send_step(client, resource, step, options, revision, step_state)
            else:
                # Two writers that begin again at once would keep superseding each other.
                time.sleep(random.uniform(0, RETRY_DELAY_S))
            return None
    return revision


def _send_step(
    client: Client, resource: Resource, step: Step, options: CallOptions, revision: int, previous_state: str | None
) -> None:
    try:
        client.enforce_write("POST", f"{resource.path}/{step.operation}", step.body, options)
    except RefusalError as error:
        if error.problem.get("is_final"):
            run_transaction(journal.record_step, resource, revision, previous_state)
        is_vm_deleted = error.code == "not-found" and client.find_resource(resource.path, options) is None
        if error.code not in SUPERSEDED_STEP_CODES and not is_vm_deleted:
            raise
        time.sleep(RETRY_DELAY_S)


def _confirm_placement(client: Client, resource: Resource, vm: JsonObject, options: CallOptions) -> bool:
    """A read shows a placement once it is committed. Returns True once it is enforced, and False if that is unknown."""
    migration = vm.get("current_migration") or {}
    try:
        if migration.get("decision") == "cutover":
            # A cutover keeps the staging's epoch. Its repeat changes nothing, and waits for the gate.
            client.enforce_write("POST", f"{resource.path}/migration/cutover", {"epoch": migration["epoch"]}, options)
        elif vm["latest_epoch"]:
            client.wait_for_change(vm["latest_epoch"], options)
    except RefusalError as error:
        if error.code not in UNCONFIRMED_CODES:
            raise
        return False
    return True
