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


def plan_step(vm: JsonObject, binding: Binding) -> Step | None:
    """Returns None if nothing is left to do. Each step names an epoch, so a late one is refused."""
    host, migration = vm.get("host"), vm.get("current_migration")
    expectation = {"expected_epoch": vm["latest_epoch"]}
    if binding.is_pending:
        return None
    if migration and migration.get("decision") is None:
        epoch = {"epoch": migration["epoch"]}
        if migration["target"] == binding.host:
            return Step("migration/cutover", epoch)
        if migration["source"] != binding.host:
            return Step("migration/abort", epoch)
        if migration["target"] != binding.migration_target:
            # After a release the guest may run on the target, whatever Nova has concluded.
            return Step("migration/abort", epoch | {"unless_released": True})
        return None
    if binding.host is None:
        return Step("unplace", expectation) if host not in (None, binding.foreign_host) else None
    if host == binding.host:
        is_migrating = binding.migration_target not in (None, host)
        return Step("migration", {"target": binding.migration_target} | expectation) if is_migrating else None
    if migration and host and (migration["source"], host) == (binding.host, binding.migration_target):
        # The hosts have recorded the cutover, and Nova has not yet activated the target's binding.
        return None
    return Step("place", {"host": binding.host} | expectation)
