"""After one interface has lost its TAP and its VM, the service neither plugs nor disables any later interface of the domain.

Trigger: the steps of Nova for `openstack port delete` and `openstack server add port`, with a guest that ignores the unplug request.
The port's VM is deleted, libvirt keeps the interface, and Nova deletes its TAP anyway. Another port is then hot-plugged.
Every daemon is healthy.
Expected: "The service plugs the port just after it", and "sets an interface down if it cannot plug it" (docs/libvirt.md, Hot-plug a NIC).
Got: the new TAP stays up without a port or a filter. 15 s later the guest opens a connection to the host that no rule allows.
--script: the new interface names the script. It then stays down, and never gets traffic.
--control: the first TAP is not deleted.
"""

import socket
import time

from check_libvirt import NETWORKS, SCRIPT_XML, SECOND_GUEST_IP, UNKNOWN_MAC, format_interface
from driver.libvirt_guests import VM, print_step, run_libvirt_case

OLD_PORT, NEW_PORT = "0a1b2c3d-4e5f-4000-8000-000000000001", "5f4e3d2c-1b0a-4000-8000-000000000002"
NEW_MAC, DENIED_PORT = NETWORKS["br1"][0], 2323
# libvirt gives the TAP the guest's MAC address with fe as its first byte, and the kernel derives this from it.
TAP_LINK_LOCAL_ADDRESS = "fe80::fc54:ff:fe00:105"


def attach_port(scenario, port, mac, address, content="", model="virtio"):
    scenario.create_vm(port, mac, address, network="storage")
    device = format_interface("ethernet", mac, f"<target dev='tap{port[:11]}'/>{content}").replace("virtio", model)
    scenario.source.run_virsh("attach-device", VM, scenario.write_file(device))


def check_case(scenario, arguments):
    host, violations = scenario.source, []
    scenario.create_vm()
    scenario.boot_guest()
    # QEMU would poll a deleted TAP without a pause, which starves an emulated guest. It stops once the NIC, here without a driver, refuses a frame.
    attach_port(scenario, OLD_PORT, UNKNOWN_MAC, "10.1.0.6", "<rom enabled='no'/>", model="e1000")
    scenario.wait_for_port_count(host, 2)
    scenario.client.try_command("ping", "-c", "2", "-W", "1", "10.1.0.6")
    # An unplug request that the guest ignores changes nothing, so none is sent.
    scenario.cluster.call_api("DELETE", f"vms/{OLD_PORT}")
    if not arguments.control:
        host.namespace.run_ip(f"link delete tap{OLD_PORT[:11]}")

    attach_port(scenario, NEW_PORT, NEW_MAC, SECOND_GUEST_IP, SCRIPT_XML if arguments.script else "")
    time.sleep(15)
    print_step(f"vm ports: {scenario.run_client('vm', 'ports', NEW_PORT).strip()}")
    with host.namespace.create_socket(socket.AF_INET6, socket.SOCK_STREAM) as listener:
        listener.bind(("::", DENIED_PORT))
        listener.listen()
        listener.settimeout(5)
        scenario.run_in_guest(f"(echo denied | nc -w 4 {TAP_LINK_LOCAL_ADDRESS}%eth1 {DENIED_PORT}) >/dev/null 2>&1 &")
        try:
            violations.append(f"the host received {listener.accept()[0].recv(16)!r} from the guest")
        except TimeoutError:
            pass
    if not scenario.is_guest_reachable(SECOND_GUEST_IP):
        violations.append("the new NIC gets no permitted traffic")
    return violations


run_libvirt_case(check_case, "--script")
