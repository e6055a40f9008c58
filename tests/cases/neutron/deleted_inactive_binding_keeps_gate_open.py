"""A migration source keeps forwarding after the deletion of its binding has returned 204.

Trigger: the calls of Nova's live migration, during an outage of the store. The activation of the target's binding gets 503 and
is stored, which makes the source's binding inactive. Then `DELETE /v2.0/ports/PORT/bindings/SOURCE`.
Expected: the driver removes a deleted binding from the hosts before Neutron commits that, or else answers 503
(docs/openstack.md, Guarantees).
Got: 204, and Neutron shows no binding on the source, which forwards until the store returns.
With --control, the outage begins after the activation.
"""

import contextlib

from driver.case import IS_CONTROL
from driver.errors import require
from driver.neutron import run_neutron_case


def check_source_gate(stack):
    user, nova = stack.create_user(), stack.nova
    group = user.create_group()
    user.create_rule(group, 22)
    port = user.create_port(user.create_network(), group, host="host-0")
    path = f"ports/{port['id']}"
    nova.call_api("POST", f"{path}/bindings", {"binding": {"host": "host-1"}})
    nova.call_api("PUT", path, {"port": {"binding:profile": {"migrating_to": "host-1"}}})
    require(stack.probe_ingress(port, 22) == "forwarded", "host-0 does not forward before the activation")
    with contextlib.ExitStack() as outage:
        if not IS_CONTROL:
            outage.enter_context(stack.pause_nodes("store", "store-1", "store-2"))
        activation_status, _ = nova.send_request("PUT", f"{path}/bindings/host-1/activate")
        if IS_CONTROL:
            outage.enter_context(stack.pause_nodes("store", "store-1", "store-2"))
        deletion_status, _ = nova.send_request("DELETE", f"{path}/bindings/host-0")
        hosts = [binding["host"] for binding in nova.call_api("GET", f"{path}/bindings")]
        verdict = stack.probe_ingress(port, 22, host="host-0")
    summary = (
        f"the activation returned {activation_status} and the deletion {deletion_status}; "
        f"Neutron shows bindings on {hosts}; host-0's verdict is {verdict}"
    )
    return "host-0" not in hosts and verdict == "forwarded", summary


if __name__ == "__main__":
    run_neutron_case(check_source_gate)
