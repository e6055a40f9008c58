"""A port's former host keeps forwarding for as long as the store refuses the port's new host.

Trigger: an operator cordons host-1, and Nova, which does not know of cordons, then binds a port of host-0 to host-1.
Expected: what Neutron no longer shows is no longer allowed, and a change that got 503 is enforced by the worker when the store
is available (docs/openstack.md, Guarantees). So either Neutron keeps the binding on host-0, or host-0 stops forwarding.
Got: 503, and Neutron shows the port as bound to host-1. The worker repeats the refused placement, and host-0 keeps forwarding.
With --control, host-2 is cordoned instead.
"""

from driver.case import IS_CONTROL
from driver.errors import require
from driver.neutron import WORKER_TIMEOUT_S, run_neutron_case
from driver.waiting import poll_condition


def check_former_gate(stack):
    user, nova = stack.create_user(), stack.nova
    group = user.create_group()
    user.create_rule(group, 22)
    port = user.create_port(user.create_network(), group, host="host-0")
    require(stack.probe_ingress(port, 22) == "forwarded", "host-0 does not forward before the update")
    status, answer = stack.send_store_request("PUT", f"/v1/hosts/{'host-2' if IS_CONTROL else 'host-1'}/cordon")
    require(status == 200, f"the cordon returned {status}: {answer}")
    status, _ = nova.send_request("PUT", f"ports/{port['id']}", {"port": {"binding:host_id": "host-1"}})
    shown_port = nova.read_port(port)

    def is_enforced():
        return shown_port["binding:host_id"] == "host-0" or stack.probe_ingress(port, 22, host="host-0") != "forwarded"

    has_bug = not poll_condition(is_enforced, WORKER_TIMEOUT_S)
    summary = (
        f"the update returned {status}; Neutron shows {shown_port['binding:host_id']} with vif_type "
        f"{shown_port['binding:vif_type']}; host-0's verdict is {stack.probe_ingress(port, 22, host='host-0')}"
    )
    return has_bug, summary


if __name__ == "__main__":
    run_neutron_case(check_former_gate)
