"""After a reload, the agent lists a port that it does not have, and `port attach` succeeds without attaching it.

Trigger: one port cannot be attached again at an agent's start, here because another process has its TAP uplink open for
that moment. The agent is then reloaded, and the operator repeats `port attach`. The control leaves out the reload.
Expected (docs/hypervisor.md: "After recreating an interface, repeat `port attach`", which "can be repeated"): once `port
attach` has succeeded, the VM answers.
Got: `port list` shows the port with no drop reason, `port attach` exits with 0, and no frame passes.
"""

import fcntl
import signal
import struct

from driver.addresses import GUEST_ADDRESS, GUEST_MAC
from driver.errors import require
from driver.namespaces import create_namespace, run_shell
from driver.sockets import is_guest_reachable, start_echo_server
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise

TUNSETIFF, TAP_FLAGS = 0x400454CA, 0x5002


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    create_namespace("web", "web-tap", GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
    start_echo_server("web")
    run_shell("ip tuntap add web-uplink mode tap vnet_hdr; ip link set web-uplink up master br0")
    attachment = ["port", "attach", "web", "--tap", "web-tap", "--uplink", "web-uplink"]
    testbed.run_local_command("host-0", *attachment)
    require(is_guest_reachable(), "the VM does not answer at the start")
    testbed.stop_agent("host-0", signal.SIGTERM)
    with open("/dev/net/tun", "r+b", buffering=0) as tap:
        fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", b"web-uplink", TAP_FLAGS))
        testbed.start_agent("host-0")
    wait_or_raise(lambda: testbed.is_gate_open("host-0", "web"), "the gate has reopened")
    if not arguments.control:
        testbed.run_local_command("host-0", "local", "restart")
    port_count = len(testbed.run_local_command("host-0", "port", "list"))
    testbed.run_local_command("host-0", *attachment)
    is_reachable = is_guest_reachable()
    return (
        not is_reachable,
        f"`port list` showed {port_count} ports; after `port attach`, the VM {'answers' if is_reachable else 'did not answer for 10 s'}",
    )


run_testbed_case(check_case, needs_qemu=False)
