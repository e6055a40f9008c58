"""Monitors of QEMU 10, which scripts/testbed/guest_image.py builds into target/guest, and the disk of a counting guest."""

import json
import socket
import subprocess
import sys

from driver.environment import REPOSITORY
from driver.errors import require
from driver.waiting import wait_or_raise

GUEST_DIRECTORY = REPOSITORY / "target/guest"
# A boot sector that increments a counter in SI and in sector 2 of its disk, and writes "!" to the debug console
# whenever the two differ. It is the guest of scripts/check_migration_faults.py.
BOOT_CODE = bytes.fromhex("31c08ed88ec031f6 bb0080b90200 ba8000b80102cd13 39377404b021e6e9 468937b80103cd13 ebe6")

SECTOR_BYTES = 512


def build_guest_image():
    command = "from testbed.guest_image import build_guest_image; build_guest_image()"
    subprocess.run([sys.executable, "-B", "-c", command], check=True, cwd=REPOSITORY / "scripts")


class Qemu:
    """One copy of a VM. `driver_socket` is for `vm migrate`, and a second monitor is for the script."""

    def __init__(self, process, stem):
        self.process, self.stem, self.driver_socket = process, stem, stem.with_suffix(".qmp")

    def execute_command(self, name, arguments=None):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(30)
            connection.connect(str(self.stem.with_suffix(".observer")))
            for command in ({"execute": "qmp_capabilities"}, {"execute": name, "arguments": arguments or {}, "id": 1}):
                connection.sendall(json.dumps(command).encode())
            for reply in map(json.loads, connection.makefile()):
                if "id" in reply:
                    require("return" in reply, f"QMP command {name} failed: {reply}")
                    return reply["return"]
        raise ConnectionResetError(f"QEMU exited during {name}")

    def get_run_state(self):
        try:
            return self.execute_command("query-status")["status"]
        except (ConnectionError, FileNotFoundError):
            return "absent"

    def set_copy_rate(self, bytes_per_s):
        self.execute_command("migrate-set-parameters", {"max-bandwidth": bytes_per_s, "downtime-limit": 30})

    def wait_for_copy_start(self):
        wait_or_raise(lambda: self.execute_command("query-migrate").get("status") == "active", "the copy is under way")

    def count_boots(self):
        return self.stem.with_suffix(".log").read_bytes().count(b"guest is ready")

    def has_disk_mismatch(self):
        return bool(self.stem.with_suffix(".console").read_bytes())


def read_disk_counter(disk):
    return int.from_bytes(disk.read_bytes()[SECTOR_BYTES : SECTOR_BYTES + 2], "little")


def wait_for_disk_write(disk):
    counter = read_disk_counter(disk)
    wait_or_raise(lambda: read_disk_counter(disk) != counter, "the guest writes to its disk")
