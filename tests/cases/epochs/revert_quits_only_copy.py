"""`vm migrate` quits the only copy of a VM, if the source QEMU dies while the cutover is reverted.

Trigger: the target's agent is cut off at the end of the copy, so the driver reverts the cutover. The source QEMU is killed
while the revert waits for the target's lease.
Expected (docs/hypervisor.md): "If the source dies first, the driver resumes neither copy", so the target keeps the VM's state.
Got: the driver quits the target without looking at the source again, and then fails to resume the source.
`--control` leaves the source alone.
"""

import json

from driver.errors import require
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise

LEASE_MS, TIMEOUT_MS = 10_000, 7000


def get_role(copy):
    arguments = {"path": "/objects/epochwall-migration", "property": "identity"}
    return json.loads(copy.execute_command("qom-get", arguments))["role"]


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_tap_port("host-0", "web"))
    target = testbed.start_linux_guest(testbed.attach_tap_port("host-1", "web"), is_incoming=True)
    command = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    source.set_copy_rate(1 << 20)
    client = testbed.start_client(*command, "--timeout-ms", TIMEOUT_MS)
    source.wait_for_copy_start()
    testbed.cluster.isolate_node("host-1")
    source.set_copy_rate(1 << 30)
    wait_or_raise(lambda: client.poll() is not None or get_role(source) == "reverting", "the revert has begun")
    if not arguments.control:
        require(target.get_run_state() == "paused", "the revert ended before the source was killed")
        source.process.kill()
    exit_code, _ = testbed.finish_client(client)
    run_states = [source.get_run_state(), target.get_run_state()]
    has_bug = run_states == ["absent", "absent"]
    return has_bug, f"exit code {exit_code}; the source and target QEMU are {run_states}"


run_testbed_case(check_case, cluster_arguments=("--lease-ms", str(LEASE_MS)))
