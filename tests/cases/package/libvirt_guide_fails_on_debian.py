#!/usr/bin/env python3
"""Runs docs/libvirt.md on Debian 12, with its kernel, systemd, the package's units and the AppArmor profile of libvirtd.

Expected: a filtered domain starts and gets its hot-plugged NIC. A TAP that appears while the service is down does not reach the
host. The package's upgrade keeps the ports, and in a shutdown the agent runs until libvirt's guests have stopped.
"""

import re

from driver.debian_machine import CLUSTER_SCRIPT, run_machine_case
from driver.environment import REPOSITORY

GUIDE = (REPOSITORY / "docs/libvirt.md").read_text()
SETUP_COMMANDS, START_COMMANDS, HOT_PLUG_COMMANDS, _ = re.findall(r"```sh\n(.*?)```", GUIDE, re.DOTALL)
(INTERFACE_XML,) = re.findall(r"```xml\n(.*?)```", GUIDE, re.DOTALL)
DOMAIN_XML = f"""<domain type='qemu'><name>web-1</name><memory unit='MiB'>32</memory>
<os><type arch='x86_64' machine='pc'>hvm</type></os><features><acpi/></features>
<devices><controller type='usb' model='none'/><memballoon model='none'/>{INTERFACE_XML}</devices></domain>"""
FILES = {
    "etc/libvirt/qemu.conf": 'user = "root"\ngroup = "root"\nsecurity_driver = "none"\nnamespaces = []\n'
    'cgroup_controllers = []\nstdio_handler = "file"\n',
    "etc/libvirt/libvirtd.conf": 'auth_unix_rw = "none"\n',
    "etc/apparmor.d/local/usr.sbin.libvirtd": "",
    "etc/systemd/system/libvirtd.service": "[Service]\nType=notify\nExecStart=/usr/sbin/libvirtd\nKillMode=process\n"
    "TimeoutStartSec=300\n",
    # Stands for guests that take some time to shut down.
    "etc/systemd/system/libvirt-guests.service": "[Service]\nType=oneshot\nRemainAfterExit=yes\nExecStart=/bin/true\n"
    "ExecStop=/bin/sh -c 'sleep 10; systemctl is-active epochwall-agent >/run/agent-state'\n",
    "web-1.xml": DOMAIN_XML,
    "probe.py": """
import fcntl, os, select, socket, struct, subprocess, sys

tap = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(tap, 0x400454CA, struct.pack("16sH22x", b"late", 0x1002))
subprocess.run(["ip", "link", "set", "late", "up", "group", sys.argv[1]], check=True)
receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
receiver.bind(("", 6001))
packet = bytes.fromhex("4500001c000000004011" "7ad2" "00000000" "ffffffff" "1771177100080000")
os.write(tap, b"\\xff" * 6 + bytes.fromhex("020000000001" "0800") + packet)
print(bool(select.select([receiver], [], [], 2)[0]))
""",
}


def check_case(machine):
    for name, text in FILES.items():
        machine.write_file(name, text)
    results = machine.run_script(f"""
apparmor_parser --replace --skip-cache /etc/apparmor.d/usr.sbin.libvirtd
modprobe tun; ip link add br0 up type bridge; ip link add br1 up type bridge
sh /postinst configure
{CLUSTER_SCRIPT}
{SETUP_COMMANDS}
source=qemu:///system
echo '[]' | epochwall policy apply web -
virsh --quiet define /web-1.xml
{START_COMMANDS.replace("host-0", "agent")}
{HOT_PLUG_COMMANDS}
has_open_ports() {{ [ "$(epochwall vm ports web-1 --json | grep -o '"open"' | wc -l)" = 2 ]; }}
report has_ports "$(wait_until has_open_ports && echo True)"
systemctl stop epochwall-libvirt
report is_isolated "$([ "$(python3 /probe.py 0) $(python3 /probe.py 1)" = "False True" ] && echo True)"
systemctl start epochwall-libvirt libvirt-guests
process_id=$(systemctl show --property MainPID --value epochwall-agent)
sh /postinst configure
report is_upgraded "$([ "$(systemctl show --property MainPID --value epochwall-agent)" != "$process_id" ] && echo True)"
report keeps_ports "$(wait_until has_open_ports && echo True)"
systemctl stop libvirt-guests epochwall-libvirt epochwall-agent
report outlasts_guests "$(grep -qx active /run/agent-state && echo True)"
journalctl --quiet --output cat | grep -E '^AVC.*DENIED|"WARN"|"ERROR"' | cut -c 1-300 | sed -n 1,10p
""")
    return [f"{name} is false" for name, value in results.items() if name != "is_finished" and value != "True"]


run_machine_case(check_case)
