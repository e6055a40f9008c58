"""After a Neutron process has died during a revocation, a later grant returns 200 and is not enforced.

Trigger: the API process is killed while it disables a port. The client repeats that request, and then enables the port again.
Expected: a change succeeds only once it is enforced, and `neutron-epochwall-sync` exits with 0 only once the hosts enforce
Neutron's state (docs/openstack.md, Guarantees).
Got: the dead request's row in `epochwall_revocations` is subtracted from every later write. Enabling the port returns 200,
and the sync exits with 0, while the port has no traffic until the row expires, 80 s after the kill.
With --control, the process is not killed.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from cloud import services
from driver.case import IS_CONTROL
from driver.errors import require
from driver.neutron import run_neutron_case
from driver.waiting import wait_or_raise, wait_until


def check_grant(stack):
    user = stack.create_user()
    group = user.create_group()
    user.create_rule(group, 22)
    port = user.create_port(user.create_network(), group, host="host-0")
    path = f"ports/{port['id']}"

    def is_allowed():
        return stack.probe_ingress(port, 22) == "forwarded"

    require(is_allowed(), "port 22 is not allowed")
    # The paused agent keeps the request between its revocation and its commit.
    with ThreadPoolExecutor() as pool, stack.pause_nodes("agent", "host-0"):
        pool.submit(user.send_request, "PUT", path, {"port": {"admin_state_up": False}})
        wait_or_raise(lambda: stack.read_vm(port)["policies"] == [], "the revocation is committed in the store")
        if not IS_CONTROL:
            os.killpg(stack.api_process.pid, signal.SIGKILL)
    if not IS_CONTROL:
        wait_or_raise(
            lambda: not services.is_listening(stack.cloud.address, services.NEUTRON_PORT), "the API has exited"
        )
        stack.start_api()
        stack.cloud.wait_for_neutron(services.NEUTRON_PORT, stack.admin.headers)
    wait_or_raise(lambda: stack.probe_ingress(port, 22) not in ("gate_closed", "lease_expired"), "host-0 has a lease")
    user.call_api("PUT", path, {"port": {"admin_state_up": False}})
    status, _ = user.send_request("PUT", path, {"port": {"admin_state_up": True}})
    if status != 200 or is_allowed():
        return False, f"enabling the port returned {status}"
    exit_code, output = stack.run_sync()
    verdict, duration_s = stack.probe_ingress(port, 22), wait_until(is_allowed, 100)
    return [
        f"enabling the port returned 200, and the sync exits with {exit_code} ({output}), but port 22 is {verdict} "
        f"for another {duration_s or 100:.0f} s"
    ]


if __name__ == "__main__":
    run_neutron_case(check_grant)
