"""`vm explain` matches protocol 51 (AH) on IPv6, which the port never does.

Trigger: the rules `allow protocol 51` and `deny` (any), and an explanation of an IPv6 packet with `--protocol 51`.
Expected (docs/rules.md: "Without an address, 51 matches only IPv4"; docs/packets.md: the port's verdict): the port's verdict,
an entry in `exceptions`, or a refusal of the query.
Got: `forward` by the allow rule with no exception, while the port drops the IPv6 AH packet.
--control: the same over IPv4, where both forward.
"""

import json
import struct

from driver.case import IS_CONTROL
from driver.frames import INGRESS, TCP, build_frame, build_transport_header
from driver.probes import FORWARDED
from driver.rule_cluster import run_rule_case

AUTHENTICATION_HEADER = 51


def list_failures(cluster):
    cluster.call_api(
        "PUT",
        "/v1/policies/acme.web",
        {
            "rules": [
                {
                    "id": "ah",
                    "priority": 1,
                    "direction": "ingress",
                    "action": "allow",
                    "protocol": AUTHENTICATION_HEADER,
                },
                {"id": "rest", "priority": 2, "direction": "ingress", "action": "deny"},
            ]
        },
    )
    cluster.place_vm("web-1", ["acme.web"])
    source, destination = ("203.0.113.9", "10.0.0.5") if IS_CONTROL else ("2001:db8:1::9", "2001:db8::5")
    result = cluster.run_client(
        "vm",
        "explain",
        "web-1",
        "--source",
        source,
        "--destination",
        destination,
        "--protocol",
        AUTHENTICATION_HEADER,
        "--json",
        check=False,
    )
    print(result.stdout, result.stderr)
    if result.returncode:
        if IS_CONTROL or "extension header" not in result.stderr:
            raise RuntimeError("explain failed for another reason")
        return []
    explanation = json.loads(result.stdout)
    payload = struct.pack("!BBHII", TCP, 4, 0, 256, 1) + bytes(12) + build_transport_header(TCP, 40000, 22)
    frame = build_frame(source, destination, AUTHENTICATION_HEADER, payload, direction=INGRESS)
    is_forwarded = cluster.probe_frame("web-1", INGRESS, frame) == FORWARDED
    if is_forwarded == (explanation["verdict"] == "drop") and "extension" not in str(explanation["exceptions"]):
        return [f"explain says {explanation['verdict']} with no exception, and the port does the opposite"]
    return []


run_rule_case(list_failures)
