"""The deletion of a rule by its id in uppercase returns 204, and revokes nothing.

Trigger: `DELETE /v2.0/security-group-rules/ID` with the UUID in uppercase. Neutron's router accepts that, and its database
compares ids without regard to case.
Expected: what Neutron no longer shows is no longer allowed (docs/openstack.md, Guarantees), or the request is refused.
Got: 204, and Neutron no longer has the rule, but the host admits new connections under it until the group's next write or
the next comparison, up to 600 s.
With --control, the id is in lowercase.
"""

from driver.case import IS_CONTROL
from driver.errors import require
from driver.neutron import WORKER_TIMEOUT_S, run_neutron_case
from driver.waiting import poll_condition


def check_deletion(stack):
    user = stack.create_user()
    group = user.create_group()
    rule = user.create_rule(group, 22)
    port = user.create_port(user.create_network(), group)

    def is_allowed():
        return stack.probe_ingress(port, 22) == "forwarded"

    require(is_allowed(), "port 22 is not allowed before the deletion")
    status, _ = user.send_request("DELETE", f"security-group-rules/{rule['id'] if IS_CONTROL else rule['id'].upper()}")
    read_status, _ = user.send_request("GET", f"security-group-rules/{rule['id']}")
    if read_status == 200:
        return status < 300, f"DELETE returned {status}, and Neutron keeps the rule"
    if not is_allowed():
        return []
    is_repaired = poll_condition(lambda: not is_allowed(), WORKER_TIMEOUT_S)
    repair = "the worker repaired it later" if is_repaired else f"unchanged {WORKER_TIMEOUT_S} s later"
    return [f"DELETE returned {status} and GET returns {read_status}, but the host forwards a SYN to port 22; {repair}"]


if __name__ == "__main__":
    run_neutron_case(check_deletion)
