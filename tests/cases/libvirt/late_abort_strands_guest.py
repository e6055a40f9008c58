"""An abort shortly before the end of libvirt's copy leaves the guest on the target, and its gate on the source.

Trigger: an abort with `unless_released`, as an orchestrator sends at its timeout, in the last 0.3 s of the copy. The source still
forwards, and every daemon is healthy. The script tries up to 25 migrations, and moves the abort toward the copy's end.
With --at-switchover, the abort has no condition, and comes when the source has just paused the guest.
Expected: "The migration is aborted in the store during the copy: the source's service cancels libvirt's job", and an abort "gets 409
if it contradicts the hosts" (docs/libvirt.md, Migrate). Either way, the gate ends on the host that runs the guest.
Got: the abort gets 200, `virsh migrate` succeeds, and the target's report of the arrival is ignored. The guest has no traffic until an
operator places the VM, while the store shows no migration and an open gate on the source.
--control: the abort comes early in the copy.
"""

import time

from check_libvirt import TIMEOUT_S
from driver.libvirt_guests import VM, print_step, run_libvirt_case
from testbed.namespaces import CheckError

MIGRATION_COUNT, DELAY_STEP_S = 25, 0.05


def is_guest_running(host):
    try:
        return "<domstatus state='running'" in (host.root / f"run/libvirt/qemu/{VM}.xml").read_text()
    except FileNotFoundError:
        return False


def check_case(scenario, arguments):
    scenario.create_vm()
    scenario.boot_guest()
    delay_s = 0
    for index in range(MIGRATION_COUNT):
        virsh = scenario.start_slow_migration()
        # This varies the phase of the service's polling.
        time.sleep(0.5 + index * 0.07 % 0.25)
        if not arguments.control:
            scenario.accelerate_copy()
            time.sleep(0 if arguments.at_switchover else delay_s)
        while arguments.at_switchover and not arguments.control and is_guest_running(scenario.source):
            time.sleep(0.001)
        try:
            body = {"epoch": scenario.staged_epoch, "unless_released": not arguments.at_switchover}
            scenario.cluster.call_api("POST", f"vms/{VM}/migration/abort", body)
            answer = "200"
        except CheckError as error:
            answer = str(error).partition("returned ")[2][:60]
        if virsh.wait(TIMEOUT_S) == 0:
            scenario.source, scenario.target = scenario.target, scenario.source
        print_step(f"migration {index + 1}: the abort got {answer}, and virsh exited with {virsh.returncode}")
        if not scenario.is_guest_reachable(timeout_s=30):
            return True, f"the abort got {answer}, and the guest has no traffic after 30 s: {scenario.describe_state()}"
        scenario.wait_for_decision()
        delay_s = max(0, delay_s + (DELAY_STEP_S if virsh.returncode else -DELAY_STEP_S))
    return False, "the gate followed the guest each time"


run_libvirt_case(check_case, "--at-switchover")
