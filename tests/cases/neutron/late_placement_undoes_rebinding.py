"""A delayed placement takes effect after Neutron has acknowledged a later binding.

Trigger: a port moves from host-0 to host-1, and a proxy delays the driver's `place` until that request has failed. Meanwhile
the port is bound to host-0 again, as in a rollback. With --unbound, the port has no host before and after.
Expected: a late write restores nothing, and the acknowledged binding stays enforced (docs/openstack.md, Guarantees).
Got: the second request finds the VM on the right host and sends nothing, so the epoch that the delayed `place` expects stays
valid. It opens the gate on host-1 and fences host-0, until the next comparison, up to 600 s.
With --control, no write is delayed.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from driver.case import IS_CONTROL
from driver.errors import require
from driver.neutron import WORKER_TIMEOUT_S, run_neutron_case
from driver.waiting import poll_condition

BOUND_HOST = None if "--unbound" in sys.argv else "host-0"


def check_placement(stack):
    user = stack.create_user()
    group = user.create_group()
    user.create_rule(group, 22)
    port = user.create_port(user.create_network(), group, host=BOUND_HOST)

    def bind_port(host):
        return stack.nova.send_request("PUT", f"ports/{port['id']}", {"port": {"binding:host_id": host}})[0]

    def list_forwarding_hosts():
        return [host for host in ("host-0", "host-1") if stack.probe_ingress(port, 22, host=host) == "forwarded"]

    expected_hosts = [BOUND_HOST] if BOUND_HOST else []
    if IS_CONTROL:
        move_status, rollback_status, late_status = bind_port("host-1"), bind_port(BOUND_HOST), None
    else:
        with ThreadPoolExecutor() as pool, stack.proxy.delay_write(f"/v1/vms/{port['id']}/place") as delay:
            move = pool.submit(bind_port, "host-1")
            delay.wait_for_arrival()
            rollback_status = bind_port(BOUND_HOST)
            move_status = move.result()
            require(list_forwarding_hosts() == expected_hosts, "the rollback is not enforced before the late write")
            late_status = delay.release()
    require(rollback_status == 200, f"the rollback returned {rollback_status}")
    if (hosts := list_forwarding_hosts()) == expected_hosts:
        return []
    is_repaired = poll_condition(lambda: list_forwarding_hosts() == expected_hosts, WORKER_TIMEOUT_S)
    repair = "the worker repaired it later" if is_repaired else f"unchanged {WORKER_TIMEOUT_S} s later"
    return [
        f"the move returned {move_status}, the rollback 200, and the late write {late_status}; Neutron shows the host "
        f"{stack.nova.read_port(port)['binding:host_id']!r}, but {hosts} forward; {repair}"
    ]


if __name__ == "__main__":
    run_neutron_case(check_placement, has_proxy=True)
