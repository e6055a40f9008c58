"""Decides which call brings a VM's placement closer to its port's binding. There is no I/O here."""

from dataclasses import dataclass

from .client import JsonObject


@dataclass(frozen=True)
class Binding:
    host: str | None
    """None unless this driver has bound the port."""
    migration_target: str | None = None
    is_pending: bool = False
    """Neutron unbinds and binds a port again for each change of its profile, while the guest runs."""
    foreign_host: str | None = None
    """The host of a binding that is not this driver's. An imported VM may be placed there, and stays."""


@dataclass(frozen=True)
class Step:
    operation: str
    body: JsonObject


def find_undecided_migration(vm: JsonObject) -> JsonObject | None:
    migration = vm.get("current_migration")
    return migration if migration and migration.get("decision") is None else None


def describe_state(vm: JsonObject) -> str:
    """A step can take effect while the VM has the state that it was planned for. Each step ends that state."""
    migration = find_undecided_migration(vm)
    return f"migration {migration['epoch']}" if migration else f"epoch {vm['latest_epoch']}"


def _plan_rollback(vm: JsonObject, migration: JsonObject) -> Step:
    # After a release the guest may run on the target, whatever Nova has concluded. A recovered migration has no release
    # to protect: its staged epoch is revoked, and the gate is open on the source.
    is_recovered = vm.get("recovered_migration_epoch") is not None
    return Step("migration/abort", {"epoch": migration["epoch"], "unless_released": not is_recovered})


def plan_fence(vm: JsonObject) -> Step:
    """Returns a step that ends the VM's state and leaves it on its host."""
    expectation = {"expected_epoch": vm["latest_epoch"]}
    if migration := find_undecided_migration(vm):
        return _plan_rollback(vm, migration)
    return Step("place", {"host": vm["host"]} | expectation) if vm.get("host") else Step("unplace", expectation)


def plan_step(vm: JsonObject, binding: Binding) -> Step | None:
    """Returns None if the VM agrees with `binding`, which must not be pending."""
    host, migration = vm.get("host"), vm.get("current_migration")
    expectation = {"expected_epoch": vm["latest_epoch"]}
    if migration and find_undecided_migration(vm):
        epoch = {"epoch": migration["epoch"]}
        if migration["target"] == binding.host:
            return Step("migration/cutover", epoch)
        if migration["source"] != binding.host:
            return Step("migration/abort", epoch)
        return _plan_rollback(vm, migration) if migration["target"] != binding.migration_target else None
    if binding.host is None:
        return Step("unplace", expectation) if host not in (None, binding.foreign_host) else None
    if host == binding.host:
        is_migrating = binding.migration_target not in (None, host)
        return Step("migration", {"target": binding.migration_target} | expectation) if is_migrating else None
    if migration and host and (migration["source"], host) == (binding.host, binding.migration_target):
        # The hosts have recorded the cutover, and Nova has not yet activated the target's binding.
        return None
    return Step("place", {"host": binding.host} | expectation)


def plan_removal(vm: JsonObject, binding: Binding) -> Step | None:
    """Like `plan_step`, but adds no host, which the store can refuse. It unplaces the VM instead of moving it."""
    step = plan_step(vm, binding)
    if step is None or step.operation not in ("place", "migration"):
        return step
    return (
        Step("unplace", {"expected_epoch": vm["latest_epoch"]}) if vm.get("host") not in (None, binding.host) else None
    )
