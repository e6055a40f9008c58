"""Input that the store refuses is committed in Neutron, and then no rule of its group can be deleted.

Trigger: a project adds two rules beyond its Epochwall quota. With --notation, two rules have a `remote_ip_prefix` such as
`::192.0.2.7/128`. With --uppercase, they name a `remote_group_id` in uppercase.
Expected: input that cannot be enforced gets 400 and changes nothing, and such input that was stored earlier allows nothing
(docs/openstack.md, Differences). A tenant above its quota can still remove rules (docs/cli.md, Quotas). After a 503 the
worker enforces the change.
Got: both rules are stored, with 503. Each deletion writes the whole policy less one rule, which the store refuses again. So
every deletion of a rule gets 503, those of the two rules included, and the access cannot be revoked. The sync exits with 1.
With --control, the two rules are within the quota, and valid.
"""

import sys

from driver.case import IS_CONTROL
from driver.errors import require
from driver.neutron import build_rule, run_neutron_case


def check_revocation(stack):
    user = stack.create_user()
    group = user.create_group()
    ssh_rule = user.create_rule(group, 22)
    port = user.create_port(user.create_network(), group)
    require(stack.probe_ingress(port, 22) == "forwarded", "port 22 is not allowed")
    require(stack.run_sync()[0] == 0, "the default group is not written")
    fields = {}
    if IS_CONTROL:
        pass
    elif "--notation" in sys.argv:
        fields = {"ethertype": "IPv6", "remote_ip_prefix": "::192.0.2.7/128"}
    elif "--uppercase" in sys.argv:
        fields = {"remote_group_id": group["id"].upper()}
    else:
        quota = {"max_rules": len(user.call_api("GET", "security-group-rules"))}
        require(stack.send_store_request("PATCH", f"/v1/quotas/{user.project_id}", quota)[0] == 200, "no quota is set")
    additions = [user.send_request("POST", "security-group-rules", build_rule(group, it, **fields)) for it in (80, 443)]
    added_rules = user.call_api("GET", "security-group-rules?port_range_min=80&port_range_min=443")
    deletions = [user.send_request("DELETE", f"security-group-rules/{it['id']}")[0] for it in (*added_rules, ssh_rule)]
    verdict = stack.probe_ingress(port, 22)
    summary = (
        f"the additions returned {[status for status, _ in additions]}, and {len(added_rules)} are stored; deleting them "
        f"and the SSH rule returned {deletions}; port 22 is {verdict}; the sync exits with {stack.run_sync()[0]}"
    )
    return verdict == "forwarded", summary


if __name__ == "__main__":
    run_neutron_case(check_revocation)
