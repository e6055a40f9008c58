"""The service gives a domain's name to `virsh`, which takes a number for the runtime id of another domain.

Trigger: the VM's id, and so its domain's name, is a number that another running domain of the host has as its libvirt id. Both
domains are being live-migrated, and the first one's migration is aborted in the store during the copy.
Expected: "The source's service cancels libvirt's job" (docs/libvirt.md, Migrate), and the other VM's migration is unaffected.
Got: the service cancels the other VM's migration. The aborted one completes, so its guest runs on the target without a gate,
for good, and the store has it on the source.
--control: the VM's id is `vm-1`.
"""

import time

from check_libvirt import FAST_COPY_MIB_PER_S, SLOW_COPY_MIB_PER_S, TIMEOUT_S, format_interface
from driver.libvirt_guests import GUEST_MAC, VM, print_step, run_libvirt_case
from testbed.namespaces import check_condition, wait_until

SECOND_MAC, SECOND_IP = "52:54:00:00:00:06", "10.0.0.6"


def check_case(scenario, arguments):
    source, cluster = scenario.source, scenario.cluster
    scenario.create_vm()
    scenario.boot_guest(format_interface("ethernet", GUEST_MAC))
    vm = ("vm-" if arguments.control else "") + source.run_virsh("domid", VM)
    scenario.create_vm(vm, SECOND_MAC, SECOND_IP)
    source.run_virsh("create", scenario.write_domain(vm, format_interface("ethernet", SECOND_MAC), SECOND_IP))
    scenario.wait_for_guest(SECOND_IP)
    # The script itself names each domain by its UUID.
    uuids = dict(reversed(line.split()) for line in source.run_virsh("list", "--uuid", "--name").splitlines())
    epochs, processes = {}, {}
    for name, uuid in uuids.items():
        epochs[name] = cluster.call_api("POST", f"vms/{name}/migration", {"target": scenario.target.id})["epoch"]
        processes[name] = scenario.start_migration(uuid, "--bandwidth", SLOW_COPY_MIB_PER_S)
        wait_until(
            lambda uuid=uuid: "Memory processed" in source.run_virsh("domjobinfo", uuid), "the copy runs", TIMEOUT_S
        )
    cluster.call_api("POST", f"vms/{vm}/migration/abort", {"epoch": epochs[vm]})
    time.sleep(5)
    for uuid in uuids.values():
        source.try_virsh("migrate-setspeed", uuid, FAST_COPY_MIB_PER_S)
    exit_codes = {name: process.wait(TIMEOUT_S) for name, process in processes.items()}
    print_step(f"exit codes of virsh migrate: {exit_codes}")
    check_condition(set(exit_codes) == {VM, vm}, f"the domains are {set(exit_codes)}")
    violations = []
    if exit_codes[VM] != 0:
        violations.append(f"the migration of {VM}, which nobody aborted, was cancelled")
    if not scenario.is_guest_reachable(SECOND_IP, timeout_s=20):
        violations.append(f"VM {vm} has no traffic: {scenario.describe_state(vm, uuids[vm])}")
    return violations


run_libvirt_case(check_case)
