"""A port whose default group exceeds the project's quota gets 503, and is stored.

Trigger: the project's `max_rules` leaves no room for the rules of its default group, and a member creates the first port.
Expected: a request beyond the project's quota gets 409, and changes nothing (docs/openstack.md, Guarantees).
Got: 503 with "repeat the request". Each repeat stores another port, and `neutron-epochwall-sync` exits with 1.
With --control, the quota has room for the default group.
"""

from driver.case import IS_CONTROL
from driver.errors import require
from driver.neutron import run_neutron_case


def check_quota(stack):
    user = stack.create_user()
    limits = {"max_rules": 4 if IS_CONTROL else 2}
    status, answer = stack.send_store_request("PATCH", f"/v1/quotas/{user.project_id}", limits)
    require(status == 200, f"the quota's update returned {status}: {answer}")
    body = {"port": {"network_id": user.create_network()["id"]}}
    statuses = [user.send_request("POST", "ports", body)[0] for _ in range(2)]
    port_count = len(user.call_api("GET", "ports"))
    return port_count != statuses.count(201), f"the creations returned {statuses}; Neutron has {port_count} ports"


if __name__ == "__main__":
    run_neutron_case(check_quota)
