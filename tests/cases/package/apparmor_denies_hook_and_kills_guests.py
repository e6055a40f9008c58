"""Under Debian's default AppArmor profile, the set-up of docs/libvirt.md kills every running guest, and no domain starts.

Trigger: the guide's commands, on Debian 12 with the profile that the package libvirt-daemon-system installs.
Expected: "systemctl restart libvirtd  # ... running guests continue", and `virsh start` works (docs/libvirt.md, Set up a host).
Got: AppArmor resolves the hook's link, and denies the execution of /usr/lib/epochwall/libvirt-hook. libvirt takes that for a
failed `reconnect` hook, and kills each running QEMU. Every later start fails, also of a domain that is marked `unfiltered`.
--hot-plug: the operator has copied the hook instead of linking it, so guests survive and start. The guide's hot-plug, with the script
/usr/lib/epochwall/libvirt-isolate, is still denied.
--control: the profile is not loaded.
"""

import re
import sys

from driver.case import IS_CONTROL
from driver.debian_machine import run_machine_case
from driver.environment import REPOSITORY

GUIDE = (REPOSITORY / "docs/libvirt.md").read_text()
SETUP_COMMANDS = re.findall(r"```sh\n(.*?)```", GUIDE, re.DOTALL)[0]
if "--hot-plug" in sys.argv:
    SETUP_COMMANDS = SETUP_COMMANDS.replace("ln -s", "cp")
SCRIPT_XML = re.findall(r"<script .*?/>", GUIDE)[0]
INTERFACE_XML = f"<interface type='ethernet'>{SCRIPT_XML}<model type='virtio'/><rom enabled='no'/></interface>"
DOMAIN_XML = """<domain type='qemu'><name>{name}</name><memory unit='MiB'>32</memory>
<metadata><unfiltered xmlns='urn:epochwall:libvirt'/></metadata><os><type arch='x86_64' machine='pc'>hvm</type></os>
<features><acpi/></features><devices><controller type='usb' model='none'/><memballoon model='none'/></devices></domain>"""
QEMU_SETTINGS = """user = "root"
group = "root"
security_driver = "none"
namespaces = []
cgroup_controllers = []
stdio_handler = "file"
"""
LIBVIRT_UNIT = """[Service]
Type=notify
ExecStart=/usr/sbin/libvirtd
KillMode=process
TimeoutStartSec=300
"""


def check_case(machine):
    machine.write_file("etc/libvirt/qemu.conf", QEMU_SETTINGS)
    machine.write_file("etc/libvirt/libvirtd.conf", 'auth_unix_rw = "none"\n')
    machine.write_file("etc/systemd/system/libvirtd.service", LIBVIRT_UNIT)
    machine.write_file("etc/apparmor.d/local/usr.sbin.libvirtd", "")
    # The domains need no agent.
    (machine.root / "etc/systemd/system/epochwall-agent.service").symlink_to("/dev/null")
    machine.write_file("interface.xml", INTERFACE_XML)
    for name in ("running", "later"):
        machine.write_file(f"{name}.xml", DOMAIN_XML.format(name=name))
    results = machine.run_script(f"""
uname -r
{"" if IS_CONTROL else "apparmor_parser --replace --skip-cache /etc/apparmor.d/usr.sbin.libvirtd"}
sh /postinst configure
systemctl start libvirtd
virsh --quiet create /running.xml --paused
qemu_id=$(cat /run/libvirt/qemu/running.pid)
{SETUP_COMMANDS}
report profile "$(cat /proc/"$(systemctl show --property MainPID --value libvirtd)"/attr/current)"
virsh --quiet list --all
sleep 5
report has_survived "$(test -e /proc/"$qemu_id"/exe && echo true || echo false)"
report start_error "$(virsh --quiet create /later.xml --paused 2>&1 | tr '\\n' ' ')"
modprobe tun
report hot_plug_error "$(virsh --quiet attach-device later /interface.xml 2>&1 | tr '\\n' ' ')"
journalctl --quiet --output cat | grep '^AVC.*DENIED' | cut -c 1-300 | sed -n 1,3p
""")
    violations = []
    if results["has_survived"] != "true":
        violations.append(
            f"the restart of libvirtd, with the profile {results['profile']}, has killed the running guest"
        )
    if results["start_error"].strip():
        violations.append(f"a domain does not start: {results['start_error']}")
    elif results["hot_plug_error"].strip():
        violations.append(f"the hot-plug fails: {results['hot_plug_error']}")
    return violations


run_machine_case(check_case)
