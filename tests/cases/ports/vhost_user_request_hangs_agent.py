"""One invalid request of a vhost-user front end hangs the agent, and every VM of the host loses its network.

Trigger: the front end of one VM sends one of these, and keeps its socket open:
  too-many-descriptors  SET_VRING_CALL with 33 descriptors attached (the default)
  blocking-call         SET_VRING_CALL with a full eventfd, on which the front end clears O_NONBLOCK again
Expected (docs/vhost-user.md: "An invalid request: the agent logs the reason, disconnects that front end and connects
again. Other ports continue"): another tenant's VM on a kernel port keeps answering, and so does `local status`.
Got: the worker never leaves the port's turn, so its other ports stop at once. The next `port list` (or an opening gate
of that VM) blocks the agent's event thread, so the local API stops answering and the lease of the whole host ends.
"""

import os
import struct
import subprocess
import time

from driver.guests import start_echo_guest
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case
from driver.vhost_user import FrontEnd

INVALID_REQUESTS = ("too-many-descriptors", "blocking-call")


def send_invalid_request(front_end, kind):
    event = os.eventfd(0)
    if kind == "too-many-descriptors":
        front_end.send_request(front_end.SET_VRING_CALL, struct.pack("=Q", 0), [event] * 33)
    else:
        os.eventfd_write(event, 2**64 - 2)
        for _ in range(200):
            front_end.send_request(front_end.SET_VRING_CALL, struct.pack("=Q", 0), [event])
            deadline = time.monotonic() + 0.005
            while time.monotonic() < deadline:
                os.set_blocking(event, True)


def check_case(testbed, arguments):
    neighbor_address = start_echo_guest(testbed, "neighbor", "host-0")
    testbed.create_vm("web", "host-0")
    path = testbed.directory / "web.vhost"
    front_end = FrontEnd(path)
    testbed.run_local_command(
        "host-0", "port", "attach", "web", "--vhost-user", path, "--uplink", testbed.create_uplink()
    )
    front_end.accept_back_end()
    front_end.read_features()
    if arguments.control:
        front_end.send_request(front_end.SET_VRING_CALL, struct.pack("=Q", 0), [os.eventfd(0)])
    else:
        try:
            send_invalid_request(front_end, arguments.request)
        except OSError as error:
            print(f"  the front end's socket failed: {error!r}")
    time.sleep(1)
    is_reachable = is_guest_reachable(8, neighbor_address)
    data_directory = testbed.cluster.nodes["host-0"]["data_directory"]
    testbed.start_process(
        [testbed.cluster.binary, "port", "list", "--data-directory", data_directory], stdout=subprocess.DEVNULL
    )
    time.sleep(8)
    is_answering = testbed.is_agent_answering("host-0")
    host = next(host for host in testbed.cluster.call_api("GET", "/v1/hosts")["items"] if host["id"] == "host-0")
    result = (
        f"after the request, the other VM {'answers' if is_reachable else 'did not answer for 8 s'}; after `port list`, "
        f"`local status` {'answers' if is_answering else 'times out'} and the host is {host['state']}"
    )
    return not (is_reachable and is_answering), result


run_testbed_case(
    check_case,
    needs_qemu=False,
    add_arguments=lambda parser: parser.add_argument(
        "--request", choices=INVALID_REQUESTS, default=INVALID_REQUESTS[0]
    ),
)
