"""`host evacuate --cold` of a dead source takes the gate from the healthy target on which the VM already runs.

Trigger: the VM has been handed off from host-0 to host-1 and runs there, as between `local release` and the last
`--cutover` of the libvirt recipe, or between steps 4 and 5 of the QEMU driver. Then host-0 dies, and with it the
program that would have recorded the cutover. The operator runs `host evacuate host-0 --cold`, as the manual says for a
dead host. The control records the cutover before host-0 dies.
Expected (docs/architecture.md: "A target that holds a handoff keeps forwarding"): the VM keeps answering on host-1. The
command may leave it alone, cut it over or refuse.
Got: exit 0, with the VM "recovered" on host-2. The running VM loses its network, its migration can no longer be cut
over, and an orchestrator that boots the listed VMs starts a second copy on the same disk.
"""

import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC
from driver.errors import require
from driver.namespaces import create_namespace
from driver.sockets import is_guest_reachable, start_echo_server
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    create_namespace("web", "web-tap", GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
    start_echo_server("web")
    testbed.run_local_command(
        "host-1", "port", "attach", "web", "--tap", "web-tap", "--uplink", testbed.create_uplink()
    )
    epoch = testbed.cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})["epoch"]
    testbed.run_local_command("host-0", "local", "release", "web", "--epoch", epoch)
    testbed.run_local_command("host-1", "local", "wait", "web", "--epoch", epoch)
    if arguments.control:
        testbed.run_client("vm", "migrate", "web", "--cutover", "--epoch", epoch)
    testbed.stop_agent("host-0")
    get_host_state = lambda: next(
        host["state"] for host in testbed.cluster.call_api("GET", "/v1/hosts")["items"] if host["id"] == "host-0"
    )
    wait_or_raise(lambda: get_host_state() != "live", "host-0 is no longer live", 60)
    time.sleep(arguments.delay_s)
    require(is_guest_reachable(), "the VM does not answer on host-1 before the evacuation")
    vm = testbed.get_vm("web")
    print(f"  host-0 is {get_host_state()}; the VM has host={vm['host']} migration={vm['migration']}")
    exit_code, _ = testbed.run_client("host", "evacuate", "host-0", "--cold")
    is_reachable = is_guest_reachable(5)
    testbed.run_client("vm", "migrate", "web", "--cutover", "--epoch", epoch)
    result = (
        f"host evacuate --cold exited with {exit_code}; the store places the VM on {testbed.get_vm('web')['host']}, and the "
        f"guest on host-1 {'answers' if is_reachable else 'no longer answers'}"
    )
    return not is_reachable, result


run_testbed_case(
    check_case,
    needs_qemu=False,
    host_count=3,
    add_arguments=lambda parser: parser.add_argument(
        "--delay-s", type=float, default=10, help="the time between the host's death being noticed and the evacuation"
    ),
)
