"""The hosts ignore the migration of a domain that has no interface at that time, so its gate stays on the source.

Trigger: the guest's NIC is detached, the VM is staged and live-migrated as in docs/libvirt.md, and the NIC is attached again.
Expected: the target's service has the cutover recorded once the guest has arrived (docs/libvirt.md, Migrate), or the migration is refused.
Got: the migration stays `staged` with the gate open on the source. The service plugs the NIC behind the closed gate, and the guest has no traffic.
--control: the NIC is detached and attached again after the migration.
"""

from check_libvirt import SCRIPT_XML, format_interface
from driver.libvirt_guests import GUEST_IP, GUEST_MAC, VM, run_libvirt_case


def check_case(scenario, arguments):
    def migrate_guest():
        scenario.stage_vm()
        if scenario.source.try_virsh(*scenario.list_migration_arguments(VM)).returncode == 0:
            scenario.source, scenario.target = scenario.target, scenario.source

    scenario.create_vm()
    scenario.boot_guest()
    configuration = f"ip link set eth0 up; ip address add {GUEST_IP}/24 dev eth0"
    scenario.run_in_guest(f"(while true; do sleep 1; {configuration}; done) </dev/null >/dev/null 2>&1 &")
    if arguments.control:
        migrate_guest()
    scenario.source.run_virsh("detach-interface", VM, "ethernet", "--mac", GUEST_MAC)
    scenario.wait_for_port_count(scenario.source, 0)
    if not arguments.control:
        migrate_guest()
    scenario.source.run_virsh(
        "attach-device", VM, scenario.write_file(format_interface("ethernet", GUEST_MAC, SCRIPT_XML))
    )
    is_reachable = scenario.is_guest_reachable(timeout_s=30)
    return not is_reachable, f"the guest is {'' if is_reachable else 'un'}reachable: {scenario.describe_state()}"


run_libvirt_case(check_case)
