"""Between a migration's release and its cutover, the API says that the VM drops every frame, while its target forwards.

Trigger: `local release` hands `web` to its target, and the migration stays undecided, as after a hook that was interrupted or an
orchestrator that has crashed. The tenant runs `vm explain`, `vm reach`, `vm ports` and `vm drops`.
Expected (docs/packets.md, Explaining a verdict; docs/hypervisor.md, Port state): the port's verdict, or that it is unknown, as
`vm connections` and the preview answer in this state.
Got: `drop`, `blocked` with exit code 1, `gate_closed` ("None pass"), and `is_forwarding: false`, for as long as the migration is
undecided. The target forwards that packet.
`--source-lost` also stops the source's agent. `vm reach` then says `blocked`, because "the VM is not placed".
`--control` leaves out the release.
"""

import json
import signal
import sys

from driver.addresses import REMOTE_ADDRESS, REMOTE_MAC, VM_ADDRESS, VM_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import INGRESS, SYN
from driver.inspection import build_segment, run_client
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_or_raise


def list_denials(cluster, token):
    """Returns each answer which says that `web` drops a SYN to port 22."""

    def read_answer(*arguments):
        return json.loads(run_client(cluster, "vm", *arguments, "--json", token=token).stdout or "{}")

    packet = ["--source", REMOTE_ADDRESS, "--destination", VM_ADDRESS, "--destination-port", 22]
    explanation, reachability = (
        read_answer("explain", "web", *packet),
        read_answer("reach", "peer", "web", "--port", 22),
    )
    states = [nic["state"] for nic in read_answer("ports", "web").get("nics", [])]
    answers = {
        f"`vm explain` says drop ({explanation.get('drop_reason')})": explanation.get("verdict") == "drop",
        f"`vm reach` says blocked ({reachability.get('obstacle')})": reachability.get("verdict") == "blocked",
        f"`vm ports` says {states}": "gate_closed" in states,
        "`vm drops` says is_forwarding false": read_answer("drops", "web").get("is_forwarding") is False,
    }
    return [answer for answer, is_denial in answers.items() if is_denial]


def check_promise():
    with DevCluster(host_count=3, relay_count=0) as cluster:
        token, host = cluster.create_token("alice", "tenant", "acme"), "host-0"
        cluster.create_vm("web", host, [build_rule("ssh", 22, protocol="tcp")], mac=VM_MAC, addresses=[VM_ADDRESS])
        cluster.create_vm("peer", "host-2", [EGRESS_RULE], mac=REMOTE_MAC, addresses=[REMOTE_ADDRESS])
        epoch = cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})["epoch"]
        if not IS_CONTROL:
            cluster.run_local_command(host, "local", "release", "web", "--epoch", epoch)
            host = "host-1"
            cluster.wait_for_gate(host, "web")
            if "--source-lost" in sys.argv:
                cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
                get_state = lambda: cluster.call_api("GET", "/v1/vms/web")["migration"]["state"]
                wait_or_raise(lambda: get_state() != "staged", "the migration has lost its source", 30)

        def require_forwarding(remote_port):
            verdict = cluster.get_verdict(host, "web", *build_segment(INGRESS, 22, remote_port, SYN, 1000, 0))
            require(verdict == "forwarded", f"{host} answered a permitted SYN with {verdict}")

        require_forwarding(40000)
        denials = list_denials(cluster, token)
        require_forwarding(40001)
        return bool(denials), f"{host} forwards the SYN, and " + ("; ".join(denials) or "no answer denies that")


run_case(check_promise)
