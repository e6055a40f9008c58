"""A guest with a vhost-user port cannot get more than a few DIMMs.

Unless the port offers the protocol feature CONFIGURE_MEM_SLOTS, QEMU allows 8 memory regions in all.
Expected: all 12 DIMMs are added, as with a TAP port.
--control: the guest has a TAP port.
"""

from driver.addresses import GUEST_MAC
from driver.errors import SetupError
from driver.testbed import run_testbed_case

DIMM_COUNT = 12


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    attach_port = testbed.attach_tap_port if arguments.control else testbed.attach_vhost_user_port
    memory = "-object memory-backend-memfd,id=memory,size=128M,share=on -machine memory-backend=memory"
    device = f"-m 128M,slots=16,maxmem=8G -device virtio-net-pci,netdev=net,mac={GUEST_MAC},romfile="
    guest = testbed.start_qemu([*memory.split(), *attach_port("host-0", "web"), *device.split()], is_incoming=False)
    for index in range(DIMM_COUNT):
        backend = {"qom-type": "memory-backend-memfd", "id": f"memory{index}", "size": 128 << 20, "share": True}
        guest.execute_command("object-add", backend)
        try:
            guest.execute_command("device_add", {"driver": "pc-dimm", "id": f"dimm{index}", "memdev": backend["id"]})
        except SetupError as error:
            return True, f"after {index} DIMMs: {error}"
    return False, f"all {DIMM_COUNT} DIMMs were added"


run_testbed_case(check_case)
