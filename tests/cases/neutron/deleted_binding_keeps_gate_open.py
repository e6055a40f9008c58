"""The driver misses changes of a placement that change no binding field in a port update.

Trigger: `DELETE /v2.0/ports/PORT/bindings/HOST` for the active binding. With --device-owner, a bound port's `device_owner`
becomes `network:other`, and then `compute:nova` again.
Expected: a binding is the placement, and a change succeeds only once it is enforced (docs/openstack.md, Use and Guarantees).
Got: after the 204, Neutron shows no binding, and the host keeps forwarding. With --device-owner, the VM is created again
without a host, so the bound port has no traffic. Both last until the next comparison, up to 600 s.
With --control, a port update clears `binding:host_id`, or the first `device_owner` is `compute:other`.
"""

import sys

from driver.case import IS_CONTROL
from driver.errors import require
from driver.neutron import WORKER_TIMEOUT_S, run_neutron_case
from driver.waiting import poll_condition


def check_placement(stack):
    user = stack.create_user()
    group = user.create_group()
    user.create_rule(group, 22)
    port = user.create_port(user.create_network(), group, host="host-0")
    path = f"ports/{port['id']}"
    require(stack.probe_ingress(port, 22) == "forwarded", "host-0 does not forward before the change")
    if "--device-owner" in sys.argv:
        owners = ("compute:other" if IS_CONTROL else "network:other", "compute:nova")
        statuses = [user.send_request("PUT", path, {"port": {"device_owner": owner}})[0] for owner in owners]
    elif IS_CONTROL:
        statuses = [stack.nova.send_request("PUT", path, {"port": {"binding:host_id": None}})[0]]
    else:
        statuses = [stack.nova.send_request("DELETE", f"{path}/bindings/host-0")[0]]
    shown_host = stack.nova.read_port(port).get("binding:host_id")

    def is_enforced():
        return (stack.probe_ingress(port, 22) == "forwarded") == (shown_host == "host-0")

    if is_enforced():
        return []
    verdict, is_repaired = stack.probe_ingress(port, 22), poll_condition(is_enforced, WORKER_TIMEOUT_S)
    repair = "the worker repaired it later" if is_repaired else f"unchanged {WORKER_TIMEOUT_S} s later"
    return [
        f"the requests returned {statuses}; the bound host is {shown_host}, and host-0's verdict is {verdict}; {repair}"
    ]


if __name__ == "__main__":
    run_neutron_case(check_placement)
