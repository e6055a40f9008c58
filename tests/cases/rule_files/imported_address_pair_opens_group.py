"""An import of Neutron ports makes a port's allowed address pairs members of its groups, without a warning. OVN does not.

Trigger: two ports have the project's default group, whose rule admits its own members. One is a router, with the usual allowed
address pair 0.0.0.0/0. The export is converted and imported.
Expected (docs/importing.md): "A conversion never widens access silently". Under ML2/OVN, Neutron writes the pairs only to a port's
`port_security`, and a remote group is the address set that OVN makes of the ports' `addresses`: 10.0.0.5 and 10.0.0.6. The iptables
and OVS drivers do count the pairs. The converter warns about or refuses its other differences between those drivers.
Got: no warning, and the other VM admits every IPv4 address on every port.
`--subnet` gives the pair 198.51.100.0/24, as a Kubernetes node has for its pods.
`--control` leaves out the pair.
"""

import json
import subprocess
import sys

from driver.addresses import VM_ADDRESS, VM_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import build_tcp_frame
from driver.inspection import run_client
from driver.rules import build_neutron_rule

ROUTER_ADDRESS, ROUTER_MAC, OUTSIDE_ADDRESS = "10.0.0.6", "fa:16:3e:00:00:06", "198.51.100.66"
PAIR = {"ip_address": "198.51.100.0/24" if "--subnet" in sys.argv else "0.0.0.0/0", "mac_address": ROUTER_MAC}


def build_port(port_id, mac, address, pairs):
    return {
        "id": port_id,
        "project_id": "acme",
        "device_owner": "compute:nova",
        "admin_state_up": True,
        "port_security_enabled": True,
        "mac_address": mac,
        "fixed_ips": [{"subnet_id": "subnet", "ip_address": address}],
        "allowed_address_pairs": pairs,
        "security_groups": ["default"],
        "binding:host_id": "host-0",
    }


def build_export():
    rules = [build_neutron_rule("members", "default", remote_group_id="default")]
    return {
        "security_groups": [{"id": "default", "project_id": "acme", "stateful": True, "security_group_rules": rules}],
        "subnets": [{"id": "subnet", "enable_dhcp": True, "gateway_ip": "10.0.0.1"}],
        "ports": [
            build_port("db", VM_MAC, VM_ADDRESS, []),
            build_port("router", ROUTER_MAC, ROUTER_ADDRESS, [] if IS_CONTROL else [PAIR]),
        ],
    }


def check_promise():
    with DevCluster(host_count=1, relay_count=0) as cluster:
        command = [cluster.binary, "policy", "convert", "--from", "neutron", "--place", "-"]
        conversion = subprocess.run(command, input=json.dumps(build_export()), capture_output=True, text=True)
        if conversion.returncode != 0:
            require(not IS_CONTROL, conversion.stderr)
            return False, f"the conversion was refused: {conversion.stderr}"
        result = run_client(cluster, "policy", "import", "-", stdin_text=conversion.stdout)
        require(result.returncode == 0, result.stderr)
        cluster.wait_for_gate("host-0", "db")
        send_syn = lambda source: cluster.get_verdict("host-0", "db", build_tcp_frame(source, VM_ADDRESS, 40000, 5432))
        require(send_syn(ROUTER_ADDRESS) == "forwarded", "db does not admit a member of its group")
        verdict, warnings = send_syn(OUTSIDE_ADDRESS), (conversion.stderr + result.stderr).splitlines()
        return (
            verdict == "forwarded" and not warnings,
            f"a SYN from {OUTSIDE_ADDRESS} is {verdict}; warnings: {warnings}",
        )


run_case(check_promise)
