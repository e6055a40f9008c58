"""A fleet `deny` of an address does not stop its broadcast DHCP replies, so it can still configure every guest on its link.

Expected: the port and `vm explain` drop the reply once the address is in the block list, and pass another server's.
--control: the block list has another address.
"""

from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.frames import build_udp_frame

GUEST_MAC = bytes.fromhex("525400000005")
DENIED_SERVER, OTHER_SERVER = "10.0.0.66", "10.0.0.1"
OFFER = bytes([2, 1, 6, 0, 7, 7, 7, 7]) + bytes(20) + GUEST_MAC + bytes(202) + bytes([99, 130, 83, 99, 53, 1, 2, 255])


def list_violations():
    with DevCluster(host_count=1, relay_count=1) as cluster:
        cluster.create_vm("vm", "host-0", [])
        cluster.call_api("PATCH", "/v1/vms/vm", {"mac": GUEST_MAC.hex(":"), "addresses": ["10.0.0.5"]})
        cluster.call_api(
            "PUT", "/v1/address-sets/blocked", {"addresses": ["192.0.2.7" if IS_CONTROL else DENIED_SERVER]}
        )
        rule = {"id": "block", "priority": 1, "direction": "ingress", "action": "deny", "source_set": "blocked"}
        cluster.call_api("PUT", "/v1/policies/block-list", {"rules": [rule]})
        cluster.call_api("PUT", "/v1/fleet-policies", {"policies": ["block-list"]})
        violations = []
        for server in (DENIED_SERVER, OTHER_SERVER):
            expected = "denied_by_rule" if server == DENIED_SERVER and not IS_CONTROL else "forwarded"
            frame = b"\xff" * 6 + build_udp_frame(server, "255.255.255.255", 67, 68, OFFER)[6:]
            packet = f"protocol=udp&source={server}&destination=255.255.255.255&source_port=67&destination_port=68"
            explanation = cluster.call_api("GET", f"/v1/vms/vm/explain?direction=ingress&{packet}")
            verdicts = [cluster.get_verdict("host-0", "vm", frame), explanation["drop_reason"] or "forwarded"]
            if verdicts != [expected] * 2:
                violations.append(f"the port and `vm explain` give {verdicts} for {server}; expected {expected}")
        return violations


run_case(list_violations)
