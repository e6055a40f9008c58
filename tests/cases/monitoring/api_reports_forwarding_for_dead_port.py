"""The API reports `is_forwarding` for a port that `port list` shows as "drops all".

Trigger: the uplink's peer is set down. --no-port: the port is detached, as after a reboot of the host.
--recreated: the guest's interface is deleted and created again. --stopped-agent: the host's agent is stopped.
Expected: `vm drops`, `vm ports`, `vm get`, `vm list --ports` and `vm explain` all say so, and a tenant learns no interface.
--control: no trigger, and they all say that the port is open.
"""

import json
import signal
import subprocess
import sys

from driver.addresses import GUEST_ADDRESS, GUEST_MAC, PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.guests import create_guest
from driver.namespaces import create_peer, run_shell
from driver.rules import EGRESS_RULE

EXPLAIN = (
    f"vm explain guest --direction egress --source {GUEST_ADDRESS} --destination {PEER_ADDRESS} --destination-port 80"
)


def is_peer_reachable(timeout_s):
    command = f"ip netns exec guest ping -c 1 -W {timeout_s} {PEER_ADDRESS}"
    return subprocess.run(command.split(), capture_output=True).returncode == 0


def run_client(cluster, arguments):
    return subprocess.run(
        [cluster.binary, *arguments.split(), "--dir", cluster.directory], capture_output=True, text=True
    )


def list_wrong_answers(cluster, state):
    outputs = {
        name: run_client(cluster, arguments).stdout
        for name, arguments in [
            ("vm get", "vm get guest"),
            ("vm list", "vm list --ports"),
            ("vm ports", "vm ports guest"),
        ]
    }
    wrong_answers = [f"{name}: {output!r}" for name, output in outputs.items() if state not in output.split()]
    traffic = cluster.call_api("GET", "/v1/vms/guest/drops")
    if traffic["is_forwarding"] != (state == "open"):
        wrong_answers.append(f"vm drops: {traffic}")
    explanation = json.loads(run_client(cluster, f"{EXPLAIN} --json").stdout)
    if [explanation["verdict"], explanation["drop_reason"]] != (
        ["forward", None] if state == "open" else ["drop", state]
    ):
        wrong_answers.append(f"vm explain: {explanation}")
    token = run_client(cluster, "token create alice --tenant acme").stdout.strip()
    tenant_output = run_client(cluster, f"vm ports guest --json --token {token}").stdout
    if state not in tenant_output or "guest-" in tenant_output:
        wrong_answers.append(f"a tenant's vm ports: {tenant_output!r}")
    return wrong_answers


def list_answers_without_agent(cluster):
    status, _ = cluster.send_request("GET", "/v1/vms/guest/ports")
    verdict = json.loads(run_client(cluster, f"{EXPLAIN} --json").stdout)["verdict"]
    answers = [status, verdict, "unknown" in run_client(cluster, "vm get guest").stdout]
    return [f"the status of /ports, the verdict, and whether `vm get` says unknown: {answers}"] * (
        answers != [502, "drop", True]
    )


def check_case():
    with DevCluster(host_count=1, relay_count=1) as cluster:
        create_peer("peer", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        create_guest(cluster, "guest", "host-0", [EGRESS_RULE], GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        require(is_peer_reachable(10), "the healthy port passes no ping")
        state = "port_down"
        if IS_CONTROL:
            state = "open"
        elif "--no-port" in sys.argv:
            state = "no_port"
            cluster.run_local_command("host-0", "port", "detach", "guest")
        elif "--recreated" in sys.argv:
            run_shell("ip link delete guest-tap; ip link add guest-tap up type veth peer name eth0 netns guest")
        elif "--stopped-agent" in sys.argv:
            state = None
            cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
        else:
            run_shell("ip link set guest-br down")
        require(IS_CONTROL or not is_peer_reachable(1), "the ping still passes")
        wrong_answers = list_wrong_answers(cluster, state) if state else list_answers_without_agent(cluster)
        return bool(wrong_answers), f"state {state}; wrong answers: {wrong_answers}"


run_case(check_case, has_bridge=True)
