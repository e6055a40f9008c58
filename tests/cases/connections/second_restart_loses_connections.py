"""A second graceful restart or a reload, before the gates have reopened, loses every tracked connection of the host.

Trigger: the agent is stopped with SIGTERM and started. As soon as `local status` answers, and before the VM's gate has
reopened, it is restarted again (--second restart, the default) or reloaded (--second reload). The gate takes a moment to
reopen because the VM has 15 policies of 20,000 rules. With --pause-store it has one rule, and the store nodes are paused
during both steps instead, which `--second reload` needs. The control waits for the gate before the second step.
Expected (docs/hypervisor.md, Restarts: connections are "Kept if the gate reopens within 60 s", and "Kept" by a reload):
all 100 connections are still tracked when the gate reopens, a second or two later.
Got: all 100 are lost. The start deletes the saved file, and the next stop saves only the tables of open gates.
"""

import signal

from driver.rules import EGRESS_RULE, build_rule
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise
from driver.workloads import count_lost_connections, open_probe_connections

HOST, PORTS = "host-0", range(2000, 2100)


def build_large_policy(policy_index):
    return [
        build_rule(
            f"rule-{index}", 10000 + index, protocol="tcp", source=f"100.{policy_index}.{index // 256}.{index % 256}/32"
        )
        for index in range(20_000)
    ]


def check_case(testbed, arguments):
    cluster = testbed.cluster
    cluster.create_vm("web", HOST, [EGRESS_RULE])
    if not arguments.pause_store:
        policies = [f"acme.large-{index}" for index in range(15)]
        for index, policy in enumerate(policies):
            cluster.call_api("PUT", f"/v1/policies/{policy}", {"rules": build_large_policy(index)})
        cluster.call_api("PATCH", "/v1/vms/web", {"policies": ["acme.web", *policies]})
    open_probe_connections(cluster, HOST, "web", PORTS)
    testbed.stop_agent(HOST, signal.SIGTERM)
    stores = cluster.list_nodes("store") if arguments.pause_store and not arguments.control else []
    for store in stores:
        cluster.signal_nodes(signal.SIGSTOP, store)
    testbed.start_agent(HOST)
    if arguments.control:
        wait_or_raise(lambda: testbed.is_gate_open(HOST, "web"), "the gate has reopened")
    if arguments.second == "reload":
        testbed.run_local_command(HOST, "local", "restart")
    else:
        testbed.stop_agent(HOST, signal.SIGTERM)
        testbed.start_agent(HOST)
    for store in stores:
        cluster.signal_nodes(signal.SIGCONT, store)
    wait_or_raise(lambda: testbed.is_gate_open(HOST, "web"), "the gate has reopened")
    lost_count = count_lost_connections(cluster, HOST, "web", PORTS)
    return lost_count > 0, f"{lost_count} of {len(PORTS)} connections are lost after a restart and a {arguments.second}"


def add_arguments(parser):
    parser.add_argument("--second", choices=("restart", "reload"), default="restart")
    parser.add_argument("--pause-store", action="store_true")


run_testbed_case(check_case, needs_qemu=False, add_arguments=add_arguments)
