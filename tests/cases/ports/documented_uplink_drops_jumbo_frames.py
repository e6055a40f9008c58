"""With a TAP of MTU 9000 and an uplink of MTU 1500, large frames are lost and counted as forwarded.

Expected: `port attach` warns, the port is `lossy`, and `vm drops` counts each lost frame.
--control: the uplink has MTU 9000 too, and the frames pass.
"""

import subprocess

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import create_guest
from driver.namespaces import create_peer, run_shell
from driver.rules import EGRESS_RULE

FRAME_COUNT = 3


def send_pings(options):
    return (
        subprocess.run(f"ip netns exec guest ping {options} {PEER_ADDRESS}".split(), capture_output=True).returncode
        == 0
    )


def check_case():
    with DevCluster(host_count=1, relay_count=1) as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_guest(cluster, "guest", "host-0", [EGRESS_RULE], GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        cluster.run_local_command("host-0", "port", "detach", "guest")
        for interface in ["guest-tap", "peer-br", *(["guest-up", "guest-br"] if IS_CONTROL else [])]:
            run_shell(f"ip link set {interface} mtu 9000")
        run_shell("ip -n guest link set eth0 mtu 9000; ip -n peer link set eth0 mtu 9000")
        port = cluster.run_local_command("host-0", *"port attach guest --tap guest-tap --uplink guest-up".split())
        require(send_pings("-c 1 -W 10"), "a small ping does not pass")
        require(send_pings(f"-c {FRAME_COUNT} -i 0.2 -W 2 -M do -s 4000") == IS_CONTROL, "the MTUs have no effect")
        traffic = cluster.call_api("GET", "/v1/vms/guest/drops")
        actual = {
            "has_warning": any("MTU" in warning for warning in port.get("warnings", [])),
            "states": [port["state"] for port in traffic.get("ports", [])],
            "lost_count": traffic["egress"]["dropped"].get("transmit_failed", 0),
        }
        expected = [False, ["open"], 0] if IS_CONTROL else [True, ["lossy"], FRAME_COUNT]
        return list(actual.values()) != expected, str(actual)


run_case(check_case, has_bridge=True)
