"""A default rule that names an address group is accepted, and then refuses every other project's new groups.

Trigger: an administrator adds a default security group rule for a shared address group, such as the monitoring hosts. With
--stored, a default rule with the protocol `ip` predates the driver.
Expected: unsupported input gets 400 and changes nothing, and such input that was stored earlier allows nothing, and is logged
(docs/openstack.md, Differences).
Got: the default rule gets 201. Each other project then gets 400 for a new security group, and a new project also for its
first network and for the list of its groups, because those create its default group.
With --control, the default rule has a prefix.
"""

import sys

from cloud.services import run_sql
from driver.case import IS_CONTROL
from driver.neutron import run_neutron_case


def check_default_rule(stack):
    existing_user, admin = stack.create_user(), stack.admin
    existing_user.create_group()
    address_group = admin.create_resource("address_group", addresses=["192.0.2.0/24"])
    sharing = {"object_type": "address_group", "object_id": address_group["id"], "action": "access_as_shared"}
    admin.call_api("POST", "rbac-policies", {"rbac_policy": sharing | {"target_tenant": "*"}})
    rule = {"direction": "ingress", "used_in_default_sg": True, "used_in_non_default_sg": True}
    has_prefix = IS_CONTROL or "--stored" in sys.argv
    rule |= {"remote_ip_prefix": "192.0.2.0/24"} if has_prefix else {"remote_address_group_id": address_group["id"]}
    status, answer = admin.send_request("POST", "default-security-group-rules", {"default_security_group_rule": rule})
    if "--stored" in sys.argv and not IS_CONTROL:
        run_sql(f"UPDATE securitygroupdefaultrules SET protocol = 'ip' WHERE id = '{answer['id']}'")
    new_user = stack.create_user()
    results = {
        "an existing project's new group": existing_user.send_request(
            "POST", "security-groups", {"security_group": {}}
        ),
        "a new project's network": new_user.send_request("POST", "networks", {"network": {}}),
        "a new project's list of groups": new_user.send_request("GET", "security-groups"),
    }
    failures = [f"{name} gets {result[0]}" for name, result in results.items() if result[0] >= 300]
    return failures, f"the default rule returned {status}; {'; '.join(failures) or 'the other projects are unaffected'}"


if __name__ == "__main__":
    run_neutron_case(check_default_rule)
