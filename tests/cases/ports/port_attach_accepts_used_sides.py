"""`port attach` accepts another VM's vhost-user socket through a symbolic link, and an interface with a host's address.

Trigger: a link to the socket of an attached port; a TAP with an IPv4 address of link scope.
Expected (docs/hypervisor.md, "Ports"): both are refused.
Got: both are attached.
`--control` names the socket itself, and gives the address global scope.
"""

import subprocess

from driver.errors import require
from driver.namespaces import run_shell
from driver.testbed import run_testbed_case


def check_case(testbed, arguments):
    def is_attached(vm, *guest_side):
        testbed.create_vm(vm, "host-0")
        command = [testbed.cluster.binary, "port", "attach", vm, *guest_side, "--uplink", testbed.create_uplink()]
        command += ["--data-directory", testbed.cluster.nodes["host-0"]["data_directory"]]
        return subprocess.run(command, check=False).returncode == 0

    path, link = testbed.directory / "web.vhost", testbed.directory / "link.vhost"
    link.symlink_to(path)
    run_shell(f"""ip tuntap add used-tap mode tap; ip link set used-tap up
                  ip address add 169.254.0.1/30 dev used-tap scope {"global" if arguments.control else "link"}""")
    require(is_attached("web", "--vhost-user", path), "an unused socket is refused")
    results = [
        is_attached("second", "--vhost-user", path if arguments.control else link),
        is_attached("third", "--tap", "used-tap"),
    ]
    return any(results), f"the socket and the TAP are accepted: {results}"


run_testbed_case(check_case, needs_qemu=False)
