"""A new rule admits an address that was removed from its address group earlier.

Trigger: during a store outage, a project removes an address from an address group that no rule names yet. When the store
has returned, and before the worker has replayed the journal, it adds a rule that names the group. The case pauses the
workers, as while they restart or have a backlog.
Expected: what Neutron no longer shows is no longer allowed. After a 503 for a removal Neutron is unchanged, and a typed 404
for its repeat is an acknowledgement (docs/openstack.md, Guarantees).
Got: the removal is committed with 503, and its repeat gets 404 `AddressesNotFound`. The rule gets 201 without a write of the
pending address set, so the host admits the removed address until the worker runs.
With --control, the store stays available.
"""

import contextlib
import os
import signal

from driver.case import IS_CONTROL
from driver.neutron import OUTSIDE_ADDRESS, run_neutron_case


def check_rule(stack):
    user, prefix = stack.create_user(), f"{OUTSIDE_ADDRESS}/32"
    group, address_group = user.create_group(), user.create_resource("address_group", addresses=[prefix])
    port, path = user.create_port(user.create_network(), group), f"address-groups/{address_group['id']}"
    request = "PUT", f"{path}/remove_addresses", {"addresses": [prefix]}
    os.killpg(stack.worker_process.pid, signal.SIGSTOP)
    with contextlib.nullcontext() if IS_CONTROL else stack.pause_nodes("store"):
        first_status, _ = user.send_request(*request)
    stack.wait_for_store()
    repeat_status, _ = user.send_request(*request)
    user.create_rule(group, 22, remote_address_group_id=address_group["id"])
    addresses, verdict = user.call_api("GET", path)["addresses"], stack.probe_ingress(port, 22)
    summary = (
        f"the removal returned {first_status}, then {repeat_status}; the group has {addresses}; {prefix} is {verdict}"
    )
    return not addresses and verdict == "forwarded", summary


if __name__ == "__main__":
    run_neutron_case(check_rule)
