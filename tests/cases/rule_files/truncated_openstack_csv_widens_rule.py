#!/usr/bin/env python3
"""An OpenStack CLI CSV export that is truncated at its last cell opens a rule to every address.

Trigger: the last row admits SSH from a remote address group. The file ends after that cell's opening quote, or after the
separator before it.
Expected (docs/importing.md): the file is refused, or SSH from another address is dropped.
Got: the conversion succeeds without a warning about the row, and SSH is forwarded from any address.
--control: the file is complete.
"""

from driver.case import IS_CONTROL
from driver.rule_cluster import run_rule_case

ADDRESS_GROUP = "7c1f0a52-9d3e-4b8a-a6f1-2e5d8c4b9a70"
EXPORT = (
    '"ID","IP Protocol","Ethertype","IP Range","Port Range","Direction","Remote Security Group","Remote Address Group"\n'
    '"0b6e2c1a-5f47-4d39-8e21-c7a9d3f4b510","tcp","IPv4","0.0.0.0/0","443:443","ingress","",""\n'
    f'"9a4d7e30-1c82-4f6b-b5d3-68e0f2a7c941","tcp","IPv4","0.0.0.0/0","22:22","ingress","","{ADDRESS_GROUP}"\n'
)


def list_failures(cluster):
    cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": []})
    cluster.place_vm("web", ["acme.web"])
    cell_offset = EXPORT.index(ADDRESS_GROUP)
    failures = []
    for source_port, length in enumerate([len(EXPORT)] if IS_CONTROL else [cell_offset, cell_offset - 1], 40000):
        is_imported, messages = cluster.convert_and_import("neutron", EXPORT[:length], "--id", "web")
        print(f"ends in {EXPORT[:length][-14:]!r}: imported: {is_imported}\n{messages}")
        if (
            is_imported
            and "truncat" not in messages
            and cluster.is_packet_forwarded("web", "198.51.100.7", "10.0.0.5", 22, source_port)
        ):
            failures.append(f"the first {length} of {len(EXPORT)} bytes open SSH to every address")
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": []})
    return failures


run_rule_case(list_failures)
