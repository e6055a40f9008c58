"""`vm migrate` succeeds although the guest's NIC is not on its own port on the target.

Trigger: the VM has two NICs, and the target QEMU has their TAPs swapped.
Expected (docs/hypervisor.md): the command fails and the VM runs on its source, or the guest answers on its target.
Got: exit code 0, and the guest does not answer.
`--replace` has the TAPs right, and replaces the primary NIC's port with a third NIC's during the copy. `--control` does neither.
"""

from driver.errors import require
from driver.namespaces import run_shell
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case

STORAGE_MAC = "52:54:00:00:00:77"


def attach_ports(testbed, host):
    """Returns the names of the TAPs of the primary NIC and of the NIC `storage`."""
    taps = [f"{host}-a", f"{host}-b"]
    for tap, options in zip(taps, [[], ["--nic", "storage"]], strict=True):
        run_shell(f"ip tuntap add {tap} mode tap vnet_hdr; ip link set {tap} up")
        testbed.run_local_command(
            host, "port", "attach", "web", *options, "--tap", tap, "--uplink", testbed.create_uplink()
        )
    return taps


def build_options(taps):
    netdevs = [
        f"tap,id={name},ifname={tap},script=no,downscript=no"
        for name, tap in zip(["net", "storage"], taps, strict=True)
    ]
    # The guest configures the NIC with the lowest PCI address.
    device = f"virtio-net-pci,id=storage-nic,netdev=storage,mac={STORAGE_MAC},addr=9,romfile="
    return ["-netdev", netdevs[0], "-netdev", netdevs[1], "-device", device]


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    update = testbed.start_client(
        "vm", "update", "web", "--nic", "storage", "--mac", STORAGE_MAC, "--addresses", "10.1.0.5"
    )
    require(testbed.finish_client(update)[0] == 0, "the NIC was not added")
    update = testbed.start_client("vm", "update", "web", "--nic", "third", "--source-check", "false")
    require(testbed.finish_client(update)[0] == 0, "the third NIC was not added")
    source = testbed.start_linux_guest(build_options(attach_ports(testbed, "host-0")))
    require(is_guest_reachable(), "the guest does not answer before the migration")
    taps = attach_ports(testbed, "host-1")
    is_swapped = not arguments.control and not arguments.replace
    target = testbed.start_linux_guest(build_options(taps[::-1] if is_swapped else taps), is_incoming=True)
    if arguments.replace:
        source.set_copy_rate(1 << 20)
    command = testbed.start_client(*testbed.get_migration_arguments("web", "host-0", "host-1", source, target))
    if arguments.replace:
        source.wait_for_copy_start()
        testbed.run_local_command("host-1", "port", "detach", "web")
        run_shell("ip tuntap add third mode tap vnet_hdr; ip link set third up")
        options = ["--nic", "third", "--tap", "third", "--uplink", testbed.create_uplink()]
        testbed.run_local_command("host-1", "port", "attach", "web", *options)
        source.set_copy_rate(1 << 30)
    exit_code, _ = testbed.finish_client(command)
    is_reachable = is_guest_reachable(20)
    has_bug = not is_reachable or (arguments.control and exit_code != 0)
    return has_bug, f"exit code {exit_code}; the guest answers: {is_reachable}"


run_testbed_case(check_case, add_arguments=lambda parser: parser.add_argument("--replace", action="store_true"))
