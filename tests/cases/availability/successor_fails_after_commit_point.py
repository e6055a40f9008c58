"""A successor that runs out of file descriptors passes the commit point, and then exits or never serves `agent.sock`.

Trigger: `epochwall agent --take-over` runs under a soft descriptor limit just below what the running agent uses. The script
tries each limit in turn. The agent, unlike store nodes and relays, does not raise its soft limit.
Expected (docs/hypervisor.md: "If the new process fails ... the old one continues"): one working agent after each attempt.
Got: the old agent exits. The new one exits 10 s later with "cannot listen", so all traffic stops; with one more descriptor it
forwards, and does not serve its local API even after the limit is raised.
Control: the same takeovers without a limit.
"""

import os
import resource
import subprocess
import time

from driver.guests import start_echo_guest
from driver.processes import has_exited
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case
from driver.waiting import poll_condition

HARD_LIMIT = 4096
LISTEN_RETRY_TIMEOUT_S = 12


def check_case(testbed, arguments):
    address = start_echo_guest(testbed, "web", "host-0")
    get_process_id = lambda: testbed.run_local_command("host-0", "local", "status")["process_id"]
    descriptor_count, failures = len(os.listdir(f"/proc/{get_process_id()}/fd")), []
    for limit in [HARD_LIMIT] * 3 if arguments.control else range(descriptor_count - 6, descriptor_count):
        predecessor_id = get_process_id()
        command = [
            "prlimit",
            f"--nofile={limit}:{HARD_LIMIT}",
            *testbed.cluster.nodes["host-0"]["command"],
            "--take-over",
        ]
        with (testbed.directory / "successor.log").open("w") as log:
            successor = testbed.start_process(command, stdout=log, stderr=subprocess.STDOUT)
        poll_condition(lambda: successor.poll() is not None, LISTEN_RETRY_TIMEOUT_S)
        if successor.poll() is None:
            resource.prlimit(successor.pid, resource.RLIMIT_NOFILE, (HARD_LIMIT, HARD_LIMIT))
            time.sleep(1.5)
        is_reachable, is_answering = is_guest_reachable(2, address), testbed.is_agent_answering("host-0")
        print(
            f"limit {limit} of {descriptor_count}: predecessor exited: {has_exited(predecessor_id)}; successor's exit code: "
            f"{successor.poll()}; {(testbed.directory / 'successor.log').read_text().strip().splitlines()[-1]}",
            flush=True,
        )
        if not (is_reachable and is_answering):
            failures.append(f"with limit {limit}, the guest answers: {is_reachable}, and the local API: {is_answering}")
            successor.kill()
            successor.wait()
            testbed.start_agent("host-0")
            time.sleep(1)
    return bool(failures), "; ".join(failures) or "one working agent was left after each takeover"


run_testbed_case(check_case, needs_qemu=False)
