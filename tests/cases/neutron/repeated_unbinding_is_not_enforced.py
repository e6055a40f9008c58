"""The repeat of a change of a port's binding returns 200 while the former host still forwards.

Trigger: a host is cut off from the store, and Nova unbinds its port. The host's witnesses are on its side of the partition,
so the first request gets 503, and the caller repeats it as that answer asks. With --move, the port is bound to another
host, as in an evacuation. With --concurrent, only the host is cut off, and the repeat is sent within its 5 s lease, as
after the loss of the first request's connection.
Expected: a change succeeds only once it is enforced, and `neutron-epochwall-sync` exits with 0 only once the hosts enforce
Neutron's state (docs/openstack.md, Guarantees).
Got: the driver reads the VM, sees the committed placement, and takes it for enforced. The repeat returns 200, and the sync
exits with 0, while the former host forwards.
With --control, no node is cut off.
"""

import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor

from driver.case import IS_CONTROL
from driver.errors import require
from driver.neutron import WORKER_TIMEOUT_S, run_neutron_case
from driver.waiting import wait_or_raise, wait_until

IS_CONCURRENT = "--concurrent" in sys.argv
NEW_HOST = "host-1" if "--move" in sys.argv else None
ISOLATED_NODES = ["host-0"] if IS_CONCURRENT else ["host-0", "witness-0", "witness-1", "witness-2"]


def check_repeat(stack):
    user = stack.create_user()
    group = user.create_group()
    user.create_rule(group, 22)
    port = user.create_port(user.create_network(), group, host="host-0")

    def is_former_host_forwarding():
        return stack.probe_ingress(port, 22, host="host-0") == "forwarded"

    require(is_former_host_forwarding(), "host-0 does not forward before the update")
    request = "PUT", f"ports/{port['id']}", {"port": {"binding:host_id": NEW_HOST}}
    partition = contextlib.nullcontext() if IS_CONTROL else stack.isolate_nodes(*ISOLATED_NODES)
    with ThreadPoolExecutor() as pool, partition:
        first_request = pool.submit(stack.nova.send_request, *request)
        if IS_CONCURRENT:
            wait_or_raise(lambda: stack.read_vm(port)["host"] != "host-0", "the placement is committed")
        else:
            first_request.result()
        first_result = first_request.result()[0] if first_request.done() else "no answer yet"
        status, _ = stack.nova.send_request(*request)
        if status != 200 or not is_former_host_forwarding():
            return False, f"the first request: {first_result}; the repeat: {status}"
        summary = f"the first request: {first_result}; the repeat returned 200, and host-0 forwards"
        duration_s = wait_until(lambda: not is_former_host_forwarding(), WORKER_TIMEOUT_S)
        if duration_s is not None:
            return [f"{summary} for another {duration_s:.1f} s"]
        exit_code, output = stack.run_sync()
        verdict = stack.probe_ingress(port, 22, host="host-0")
        return [f"{summary} {WORKER_TIMEOUT_S} s later; the sync exits with {exit_code} ({output}); then: {verdict}"]


if __name__ == "__main__":
    run_neutron_case(check_repeat)
