"""A port update that gets 503 is stored without its binding, and nothing ever completes it.

Trigger: the store is unavailable for longer than the driver's timeout while Nova changes a port's `binding:host_id`, as in
an evacuation, a resize or an unshelve. With --profile, Nova sets `migrating_to` on the port of a running guest instead.
Expected: after a 503 the change is stored, and the worker enforces it when the store returns. `neutron-epochwall-sync` exits
with 0 only once the hosts enforce Neutron's state (docs/openstack.md, Guarantees).
Got: the driver's exception skips Neutron's binding step, so the port stays `unbound` and `DOWN`. The worker takes that for a
binding in progress, and drops the journal entry. The former host forwards, the host that Neutron shows does not, and the
sync exits with 0.
With --control, the store stays available.
"""

import contextlib
import sys

from driver.case import IS_CONTROL
from driver.errors import require
from driver.neutron import WORKER_TIMEOUT_S, run_neutron_case
from driver.waiting import poll_condition

IS_PROFILE_UPDATE = "--profile" in sys.argv


def check_update(stack):
    user = stack.create_user()
    group = user.create_group()
    user.create_rule(group, 22)
    port = user.create_port(user.create_network(), group, host="host-0")
    require(stack.probe_ingress(port, 22) == "forwarded", "host-0 does not forward before the update")
    fields = {"binding:profile": {"migrating_to": "host-1"}} if IS_PROFILE_UPDATE else {"binding:host_id": "host-1"}
    with contextlib.nullcontext() if IS_CONTROL else stack.pause_nodes("store"):
        status, _ = stack.nova.send_request("PUT", f"ports/{port['id']}", {"port": fields})
    stack.wait_for_store()

    def find_violation():
        shown, vm = stack.nova.read_port(port), stack.read_vm(port)
        state = f"Neutron shows {shown['binding:host_id']} with vif_type {shown['binding:vif_type']}"
        if IS_PROFILE_UPDATE:
            target, staged_target = shown["binding:profile"].get("migrating_to"), (vm["migration"] or {}).get("target")
            if target == staged_target and shown["binding:vif_type"] != "unbound":
                return None
            return f"{state} and migrating_to {target}, and the staged target is {staged_target}"
        verdicts = {host: stack.probe_ingress(port, 22, host=host) for host in ("host-0", "host-1")}
        forwarding_hosts = [host for host, verdict in verdicts.items() if verdict == "forwarded"]
        return None if forwarding_hosts == [shown["binding:host_id"]] else f"{state}, but the verdicts are {verdicts}"

    if poll_condition(lambda: find_violation() is None, 2 * WORKER_TIMEOUT_S):
        return []
    pending_count = stack.count_pending_resources()
    exit_code, output = stack.run_sync()
    return [
        f"PUT returned {status}; {2 * WORKER_TIMEOUT_S} s after the store returned, {pending_count} resources are pending; "
        f"the sync exits with {exit_code} ({output}); afterwards {find_violation() or 'the state is correct'}"
    ]


if __name__ == "__main__":
    run_neutron_case(check_update)
