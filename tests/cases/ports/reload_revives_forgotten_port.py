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

import migration_driver as driver
import packet_driver

TUNSETIFF, TAP_FLAGS = 0x400454CA, 0x5002


def run_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    packet_driver.create_namespace("web", "web-tap", driver.GUEST_MAC, [f"{driver.GUEST_ADDRESS}/24"])
    driver.start_echo_server("web")
    packet_driver.run_shell("ip tuntap add web-uplink mode tap vnet_hdr; ip link set web-uplink up master br0")
    attachment = ["port", "attach", "web", "--tap", "web-tap", "--uplink", "web-uplink"]
    testbed.run_local_command("host-0", *attachment)
    driver.require_condition(driver.is_guest_reachable(), "the VM does not answer at the start")
    testbed.stop_agent("host-0", signal.SIGTERM)
    with open("/dev/net/tun", "r+b", buffering=0) as tap:
        fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", b"web-uplink", TAP_FLAGS))
        testbed.start_agent("host-0")
    driver.wait_until(lambda: testbed.is_gate_open("host-0", "web"), "the gate has reopened")
    if not arguments.control:
        testbed.run_local_command("host-0", "local", "restart")
    port_count = len(testbed.run_local_command("host-0", "port", "list"))
    testbed.run_local_command("host-0", *attachment)
    is_reachable = driver.is_guest_reachable()
    return (
        not is_reachable,
        f"`port list` showed {port_count} ports; after `port attach`, the VM {'answers' if is_reachable else 'did not answer for 10 s'}",
    )


driver.run_script(run_case, __doc__, needs_qemu=False)
