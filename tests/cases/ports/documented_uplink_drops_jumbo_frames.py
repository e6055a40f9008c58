"""With a TAP of MTU 9000 and an uplink of MTU 1500, large frames are lost and counted as forwarded.

Expected: `port attach` warns, the port is `lossy`, and `vm drops` counts each lost frame.
--control: the uplink has MTU 9000 too, and the frames pass.
"""

import subprocess

from packet_driver import EGRESS_RULE, create_guest, create_peer, run_local_command, run_shell, start_configured_cluster
from packets_driver import GUEST_ADDRESS, GUEST_MAC, IS_CONTROL, PEER_ADDRESS, PEER_MAC, require, run_check

FRAME_COUNT = 3


def send_pings(options):
    return (
        subprocess.run(f"ip netns exec guest ping {options} {PEER_ADDRESS}".split(), capture_output=True).returncode
        == 0
    )


def run_case():
    with start_configured_cluster(host_count=1, relay_count=1) as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_guest(cluster, "guest", "host-0", [EGRESS_RULE], GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        run_local_command(cluster, "host-0", "port", "detach", "guest")
        for interface in ["guest-tap", "peer-br", *(["guest-up", "guest-br"] if IS_CONTROL else [])]:
            run_shell(f"ip link set {interface} mtu 9000")
        run_shell("ip -n guest link set eth0 mtu 9000; ip -n peer link set eth0 mtu 9000")
        port = run_local_command(cluster, "host-0", *"port attach guest --tap guest-tap --uplink guest-up".split())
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


run_check(run_case)
