"""A live migration that Nova has rolled back can never be aborted once its source has had a new session.

Trigger: a port's migration is staged, the source host is silent for longer than its lease, and Nova then clears
`migrating_to`. With --restore, the store is instead restored from a backup that was taken before the rollback.
Expected: after a 503 the worker enforces the change, and `neutron-epochwall-sync` brings the hosts to Neutron's state, also
after a restore (docs/openstack.md, Guarantees).
Got: the source never released the VM and forwards for it, but each abort gets 409 `source-released`. The placement stays
pending, every update of the port gets 503, no other migration can be staged, and the sync exits with 1.
With --control, the source keeps its session.
"""

import sys

from driver.case import IS_CONTROL
from driver.neutron import WORKER_TIMEOUT_S, run_neutron_case
from driver.waiting import poll_condition, wait_or_raise

IS_RESTORE = "--restore" in sys.argv


def check_rollback(stack):
    user = stack.create_user()
    group = user.create_group()
    user.create_rule(group, 22)
    port = user.create_port(user.create_network(), group, host="host-0")
    path = f"ports/{port['id']}"

    def update_profile(profile):
        return stack.nova.send_request("PUT", path, {"port": {"binding:profile": profile}})[0]

    def wait_for_source():
        wait_or_raise(lambda: stack.probe_ingress(port, 22) == "forwarded", "host-0 forwards", 60)

    stack.nova.call_api("PUT", path, {"port": {"binding:profile": {"migrating_to": "host-1"}}})
    stack.cloud.run_script("epochwall cluster backup backup")
    if not IS_RESTORE and not IS_CONTROL:
        with stack.pause_nodes("agent", "host-0"):
            # It returns once the silent host's session has ended.
            user.create_rule(group, 80)
        wait_for_source()
    rollback_status = update_profile({})
    if IS_RESTORE and not IS_CONTROL:
        stack.stop_store()
        stack.restore_store("backup")
        stack.run_sync()
        stack.cloud.run_script("epochwall cluster release-sessions")
        wait_for_source()
    poll_condition(lambda: stack.count_pending_resources() == 0, WORKER_TIMEOUT_S)
    exit_code, _ = stack.run_sync()
    rename_status, _ = user.send_request("PUT", path, {"port": {"name": "renamed"}})
    staging_status = update_profile({"migrating_to": "host-2"})
    summary = (
        f"the rollback returned {rollback_status}; the sync exits with {exit_code}; renaming the port returns "
        f"{rename_status}; staging host-2 returns {staging_status}; port 22 on host-0 is {stack.probe_ingress(port, 22)}"
    )
    return (exit_code, rename_status, staging_status) != (0, 200, 200), summary


if __name__ == "__main__":
    run_neutron_case(check_rollback)
