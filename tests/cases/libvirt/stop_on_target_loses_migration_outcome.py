"""A guest that stops on its target before the target's service has seen it leaves its migration undecided for good.

Trigger: the target's service is down during a successful live migration, and the guest is then powered off by `virsh destroy`.
With --managed-save, it is saved instead.
Expected: "The target's service is down: the gate opens, and the cutover is recorded when the service returns" (docs/libvirt.md, Migrate).
Got: the hook `stopped` forgets the migration. It stays `staged`, and `virsh start` on the only host that has the domain fails with
"is not placed on this host".
--control: the service returns before the guest stops.
--paused-guest: another outcome that no host reports. A paused guest is copied, and the target host loses power. The page says "It is aborted".
"""

from driver.libvirt_guests import VM, becomes_true, run_libvirt_case


def check_paused_guest(scenario, arguments):
    if not arguments.control:
        scenario.source.run_virsh("suspend", VM)
    virsh = scenario.start_slow_migration()
    scenario.reboot_host(scenario.target)
    scenario.expect_failed_migration(virsh)
    is_decided = becomes_true(lambda: not scenario.has_migration(), 30)
    return not is_decided, f"after the failed migration: {scenario.describe_state()}"


def check_case(scenario, arguments):
    scenario.create_vm()
    scenario.boot_guest()
    if arguments.paused_guest:
        return check_paused_guest(scenario, arguments)
    host = scenario.target
    host.kill_service()
    scenario.migrate_as_documented()
    if arguments.control:
        host.start_service()
        scenario.wait_for_decision()
    host.run_virsh("managedsave" if arguments.managed_save else "destroy", VM)
    if not arguments.control:
        host.start_service()
    is_decided = becomes_true(lambda: not scenario.has_migration(), 30)
    result = host.try_virsh("start", VM)
    reason = result.stderr.strip().rpartition("error: ")[2]
    return (
        not is_decided or result.returncode != 0,
        f"`virsh start` exited with {result.returncode} {reason!r}: {scenario.describe_state()}",
    )


run_libvirt_case(check_case, "--managed-save", "--paused-guest")
