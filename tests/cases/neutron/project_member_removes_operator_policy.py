"""A project's member removes the `operator_policies` of a running port with four port updates.

Trigger: an operator quarantines a port's VM with `operator_policies`. A member of the project, which owns the port's network,
sets `device_owner` to `network:other` and back, and disables and enables the port. Neutron's default policy allows that.
Expected: an operator can still use `operator_policies` (docs/openstack.md, Use), and neither a tenant nor an orchestrator can
change them (docs/api.md, Operations).
Got: the driver deletes the VM for the first update and creates it again for the second, without `operator_policies`. The same
port, with the same address and host, then passes the traffic that the operator has denied.
With --control, the first `device_owner` is `compute:other`.
"""

from driver.case import IS_CONTROL
from driver.errors import require
from driver.neutron import run_neutron_case


def check_quarantine(stack):
    user = stack.create_user()
    group = user.create_group()
    user.create_rule(group, 22)
    port = user.create_port(user.create_network(), group)
    deny_rule = {"id": "deny", "priority": 1, "direction": "ingress", "action": "deny"}
    stack.send_store_request("PUT", "/v1/policies/quarantine", {"rules": [deny_rule]})
    stack.send_store_request("PATCH", f"/v1/vms/{port['id']}", {"operator_policies": ["quarantine"]})
    require(stack.probe_ingress(port, 22) == "denied_by_rule", "the quarantine does not apply")
    updates = [
        {"device_owner": "compute:other" if IS_CONTROL else "network:other"},
        {"device_owner": "compute:nova"},
        {"admin_state_up": False},
        {"admin_state_up": True},
    ]
    statuses = [user.send_request("PUT", f"ports/{port['id']}", {"port": fields})[0] for fields in updates]
    verdict, policies = stack.probe_ingress(port, 22), stack.read_vm(port).get("operator_policies")
    summary = f"the updates returned {statuses}; operator_policies is {policies}; port 22 is {verdict}"
    return verdict == "forwarded", summary


if __name__ == "__main__":
    run_neutron_case(check_quarantine)
