"""`/connections` gives the verdict `allow` to connections of an address that the VM has lost, and the preview counts them as passing.

Trigger: a VM has three TCP connections on 10.0.0.5. The orchestrator replaces that address, as when a floating address moves.
Expected (docs/api.md, Connections and rule hits; Preview): each connection has the `verdict` "that its next packet would get", and a
preview counts "the tracked connections that pass now, and would not". Connections of a removed NIC are omitted for this reason.
Got: `established` and `allow`, and `cut_connection_count` 3 with `is_complete`, for the entries' five days. Every packet is dropped
as `spoofed_address`.
`--control` adds the new address and keeps the old one.
"""

from driver.addresses import VM_ADDRESS, VM_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.frames import INGRESS
from driver.inspection import build_segment, open_connection
from driver.rules import build_rule

REMOTE_PORTS = range(40000, 40003)


def check_promise():
    with DevCluster(host_count=1, relay_count=0) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("ssh", 22, protocol="tcp")], mac=VM_MAC, addresses=[VM_ADDRESS])
        for port in REMOTE_PORTS:
            open_connection(cluster, "host-0", "web", 22, port)
        cluster.call_api("PATCH", "/v1/vms/web", {"addresses": ["10.0.0.6"] + [VM_ADDRESS] * IS_CONTROL})
        verdicts = cluster.get_verdicts("host-0", "web", [build_segment(INGRESS, 22, port) for port in REMOTE_PORTS])
        listed = [item["verdict"] for item in cluster.call_api("GET", "/v1/vms/web/connections")["items"]]
        cut_count = cluster.call_api("POST", "/v1/policies/acme.web/preview", {"remove": ["ssh"]})[
            "cut_connection_count"
        ]
        passing_count = verdicts.count("forwarded")
        summary = f"the packets get {verdicts}, the list has {listed}, and the preview would cut {cut_count}"
        return (listed.count("allow"), cut_count) != (passing_count, passing_count), summary


run_case(check_promise)
