"""One unrelated interface whose name or alias `ip -json` prints as invalid JSON fails every new `port attach` of the host.

Trigger: a bridge has an alias with a control character. A name that is not UTF-8 has the same effect.
Expected: the port is attached, as in release 0.2. Got: 409, "cannot parse the output of `ip`".
`--control` uses a printable alias.
"""

import subprocess

from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.namespaces import run_shell


def check_attachment():
    with DevCluster(host_count=1) as cluster:
        run_shell("""ip tuntap add tap0 mode tap vnet_hdr; ip link set tap0 up
            ip link add uplink0 up type veth peer name uplink0-br; ip link add unrelated type bridge""")
        alias = "rack 7" if IS_CONTROL else "\x1b[1mrack 7"
        subprocess.run(["ip", "link", "set", "unrelated", "alias", alias], check=True)
        local_options = ["--data-directory", cluster.nodes["host-0"]["data_directory"]]
        command = [cluster.binary, "port", "attach", "web", "--tap", "tap0", "--uplink", "uplink0", *local_options]
        result = subprocess.run(command, capture_output=True, text=True)
        return result.returncode != 0, f"`port attach` exited with {result.returncode}: {result.stderr.strip()}"


run_case(check_attachment, has_bridge=True)
