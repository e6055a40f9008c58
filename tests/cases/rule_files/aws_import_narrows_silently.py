"""The AWS converter drops permitted traffic with no warning in two cases.

Triggers:
- A group lacks `IpPermissionsEgress`, as after a `--query` or `jq` projection. Expected (docs/importing.md): a refusal, as
  for a missing `IpPermissions`, or a warning. Got: the import removes the policy's egress rules.
- A permission for protocol 51 (AH) names a group, which matches both families. Expected (docs/importing.md): "Such an entry
  yields no IPv6 rule, with a warning". Got: no warning, and the host drops a member's IPv6 AH packets.
--control: the export has `IpPermissionsEgress`, and the AH permission names `::/0`, which gets the warning.
"""

import struct

from driver.case import IS_CONTROL
from driver.frames import EGRESS, INGRESS, TCP, build_frame, build_transport_header
from driver.probes import FORWARDED
from driver.rule_cluster import run_rule_case

EGRESS_PERMISSION = {"IpProtocol": "-1", "IpRanges": [{"CidrIp": "0.0.0.0/0"}]}


def list_failures(cluster):
    failures = []
    group = {"GroupId": "sg-1", "IpPermissions": [], "IpPermissionsEgress": [EGRESS_PERMISSION]}
    if not cluster.convert_and_import("aws", {"SecurityGroups": [group]})[0]:
        raise RuntimeError("the import of the complete export failed")
    cluster.place_vm("web-1", ["acme.sg-1"])
    if not IS_CONTROL:
        del group["IpPermissionsEgress"]
    is_imported, messages = cluster.convert_and_import("aws", {"SecurityGroups": [group]})
    print(f"egress: is_imported={is_imported}, standard error: {messages!r}")
    if is_imported and "warning:" not in messages:
        if not cluster.is_packet_forwarded("web-1", "10.0.0.5", "203.0.113.9", 443, direction=EGRESS):
            failures.append("an export without IpPermissionsEgress removes the egress rules")

    remote = {"Ipv6Ranges": [{"CidrIpv6": "::/0"}]} if IS_CONTROL else {"UserIdGroupPairs": [{"GroupId": "sg-2"}]}
    group = {"GroupId": "sg-2", "IpPermissions": [{"IpProtocol": "51", **remote}], "IpPermissionsEgress": []}
    is_imported, messages = cluster.convert_and_import("aws", {"SecurityGroups": [group]})
    print(f"AH: is_imported={is_imported}, standard error: {messages!r}")
    if is_imported and "warning:" not in messages:
        cluster.place_vm("vpn-1", ["acme.sg-2"], ["2001:db8::5"])
        cluster.place_vm("vpn-2", ["acme.sg-2"], ["2001:db8::6"])
        payload = struct.pack("!BBHII", TCP, 4, 0, 256, 1) + bytes(12) + build_transport_header(TCP, 40000, 22)
        frame = build_frame("2001:db8::6", "2001:db8::5", 51, payload, direction=INGRESS)
        if cluster.probe_frame("vpn-1", INGRESS, frame) != FORWARDED:
            failures.append("an AH permission for a group gets no warning, and IPv6 AH from a member is dropped")
    return failures


run_rule_case(list_failures)
