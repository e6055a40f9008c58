"""One invalid request of a vhost-user front end still hangs the worker and the agent, through the descriptor's close.

Trigger: the descriptor of SET_VRING_CALL is a TCP socket with unsent data and SO_LINGER, of which the agent has the last reference.
Expected (docs/vhost-user.md: "a call descriptor that is no eventfd ... Other ports continue"): another VM keeps answering.
Got: the worker blocks in `close` for the linger time, which the front end chooses. After `port list`, so does the agent.
`--control` sends the same socket without SO_LINGER.
"""

import contextlib
import socket
import struct
import subprocess
import time

from driver.guests import start_echo_guest
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case
from driver.vhost_user import FrontEnd

LINGER_SECONDS = 30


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
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with socket.create_connection(listener.getsockname()) as descriptor:
            descriptor.setblocking(False)
            with contextlib.suppress(BlockingIOError):
                while True:
                    descriptor.send(bytes(1 << 16))
            if not arguments.control:
                descriptor.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, LINGER_SECONDS))
            header = struct.pack("=III", front_end.SET_VRING_CALL, 1, 8)
            socket.send_fds(front_end.connection, [header], [descriptor.fileno()])
        front_end.connection.sendall(struct.pack("=Q", 0))
        time.sleep(0.5)
        is_reachable = is_guest_reachable(3, neighbor_address)
        data_directory = testbed.cluster.nodes["host-0"]["data_directory"]
        command = [testbed.cluster.binary, "port", "list", "--data-directory", data_directory]
        testbed.start_process(command, stdout=subprocess.DEVNULL)
        time.sleep(7)
        state = testbed.cluster.call_api("GET", "/v1/hosts/host-0")["state"]
    has_bug = not is_reachable or state != "live"
    return (
        has_bug,
        f"the other VM answers: {is_reachable}; after `port list`, the host is {state}",
    )


run_testbed_case(check_case, needs_qemu=False)
