#!/usr/bin/env python3
"""Revokes, migrates and interrupts agents while several CPUs flood the flow caches of three VMs that share their rules.

No frame that was sent after an acknowledgement or a release may pass, and no permitted connection may be lost.
Needs root.
"""

import argparse
import json
import os
import random
import shutil
import signal
import statistics
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from testbed.cluster import Cluster, Host, add_binary_option, create_rule
from testbed.frame_flood import DELIVERED_COUNT, LAST_DELIVERED_NS, SENT_COUNT, Flow, FrameFlood, Template
from testbed.namespaces import Argument, check_condition, open_testbed, wait_until

VMS = {f"vm{index}": (f"52:54:00:00:00:0{index}", [f"10.0.0.{index}", f"fd00::{index}"]) for index in (1, 2, 3)}
STEADY_REMOTES = ["10.1.0.1", "fd01::1"]
# Each is permitted by one rule, set or group alone.
REVOCABLE_REMOTES = {
    "rule": ["10.2.0.1", "fd02::1"],
    "set": ["10.3.0.1", "fd03::1"],
    "group": ["10.4.0.1", "fd04::1"],
}
ALL_REVOCABLE = [address for addresses in REVOCABLE_REMOTES.values() for address in addresses]
STEADY_RULES = [
    create_rule("steady-udp", "egress", "udp", destination_ports="5000"),
    create_rule("steady-tcp", "ingress", "tcp", destination_ports="5000"),
    create_rule("set", "egress", "any", destination_set="allowed"),
    create_rule("group", "egress", "any", destination_group="t.members"),
]
REVOCABLE_RULES = [
    create_rule(f"rule{index}", "egress", "any", destination=address)
    for index, address in enumerate(REVOCABLE_REMOTES["rule"])
]
PROTOCOLS = ["tcp", "udp"]
DENIALS = [create_rule(name, "egress", name, "deny", destination_ports="6000", priority=2) for name in PROTOCOLS]
SYN, ACK = 0x02, 0x10
OBSERVATION_S = 0.05
Request = tuple[str, str, object]
# Whether each is egress, and its TCP header.
Frames = list[tuple[bool, tuple[int, int, int] | None]]


def list_changes() -> dict[str, tuple[Request, Request, str, str]]:
    """Returns the revoking and the restoring request, and the prefixes of the flow groups and VMs that are revoked."""
    rules, policy = [*STEADY_RULES, *REVOCABLE_RULES], "policies/t.shared"
    rule_ids, members = [rule["id"] for rule in REVOCABLE_RULES], REVOCABLE_REMOTES["set"]
    stateless = [{**rule, "action": "allow-stateless"} for rule in DENIALS]
    fillers = [create_rule(f"r{port}", "egress", "sctp", destination_ports=str(port)) for port in range(1, 1500)]
    passes = create_rule("pass", "egress", "any", "pass", priority=1)
    addresses = [f"10.9.{index // 128}.{index % 128 * 2}" for index in range(400)]
    mac, own_addresses = VMS["vm2"]

    def patch(path: str, revocation: object, restoration: object) -> tuple[Request, Request]:
        return ("PATCH", path, revocation), ("PATCH", path, restoration)

    def put(path: str, key: str, revocation: object, restoration: object) -> tuple[Request, Request]:
        return ("PUT", path, {key: revocation}), ("PUT", path, {key: restoration})

    def add_items(path: str, items: list[str]) -> tuple[Request, Request]:
        return patch(path, {"add": items}, {"remove": items})

    def set_field(vm: str, key: str, revocation: object, restoration: object) -> tuple[Request, Request]:
        return patch(f"vms/{vm}", {key: revocation}, {key: restoration})

    return {
        "remove rules": (*patch(policy, {"remove": rule_ids}, {"add": REVOCABLE_RULES}), "revocable-rule", ""),
        "add a denial": (*patch(policy, {"add": DENIALS}, {"remove": PROTOCOLS}), "revocable", ""),
        "make stateless": (*patch(policy, {"add": stateless}, {"remove": PROTOCOLS}), "replies", ""),
        "replace the policy": (*put(policy, "rules", STEADY_RULES + fillers[:99], rules), "revocable-rule", ""),
        "stage a replacement": (*put(policy, "rules", STEADY_RULES + fillers, rules), "revocable-rule", ""),
        "remove members": (*add_items("address-sets/allowed", members)[::-1], "revocable-set", ""),
        "replace the set": (*put("address-sets/allowed", "addresses", addresses, members), "revocable-set", ""),
        "block addresses": (*add_items("address-sets/blocked", ALL_REVOCABLE), "revocable", ""),
        "block many addresses": (*add_items("address-sets/blocked", addresses + ALL_REVOCABLE), "revocable", ""),
        "leave the group": (*set_field("member", "policies", [], ["t.members"]), "revocable-group", ""),
        "remove a pass rule": (*patch("policies/operator", {"remove": ["pass"]}, {"add": [passes]}), "revocable", ""),
        "add a fleet policy": (*put("fleet-policies", "policies", ["deny", "block"], ["block"]), "revocable", ""),
        "quarantine": (*set_field("vm2", "operator_policies", ["deny"], ["operator"]), "revocable", "vm2"),
        "detach the policy": (*set_field("vm2", "policies", [], ["t.shared"]), "", "vm2"),
        "change the addresses": (*set_field("vm2", "addresses", ["10.0.0.99"], own_addresses), "", "vm2"),
        "change the MAC": (*set_field("vm2", "mac", "52:54:00:00:00:99", mac), "", "vm2"),
    }


class FloodCheck:
    def __init__(self, cluster: Cluster, flow_count: int, seed: int) -> None:
        self.cluster, self.flood, self.random = cluster, FrameFlood(cluster.testbed), random.Random(seed)
        self.changes, self.counts = list_changes(), Counter[str]()
        # From the last frame that passed to each acknowledgement or fence.
        self.margins_ms = list[float]()
        self.host, self.other_host = cluster.add_host(), cluster.add_host()
        self.create_objects()
        for vm in VMS:
            for host in cluster.hosts:
                self.flood.add_port(host, vm)
            for index in range(flow_count):
                self.open_flows(vm, index)
        self.flood.start_flood(len(os.sched_getaffinity(0)))
        self.wait_for_flows(self.select_frames("", "", self.host))

    def create_objects(self) -> None:
        call_api = self.cluster.call_api
        call_api("PUT", "address-sets/allowed", {"addresses": REVOCABLE_REMOTES["set"]})
        call_api("PUT", "address-sets/blocked", {"addresses": ["198.51.100.1"]})
        policies = {
            "t.members": [],
            "t.shared": [*STEADY_RULES, *REVOCABLE_RULES],
            "block": [create_rule("blocked", "egress", "any", "deny", destination_set="blocked")],
            "deny": DENIALS,
            "operator": [*DENIALS, create_rule("pass", "egress", "any", "pass", priority=1)],
        }
        for policy, rules in policies.items():
            call_api("PUT", f"policies/{policy}", {"rules": rules})
        call_api("PUT", "fleet-policies", {"policies": ["block"]})
        member = {"tenant": "t", "policies": ["t.members"], "addresses": REVOCABLE_REMOTES["group"]}
        call_api("PUT", "vms/member", member)
        for vm, (mac, addresses) in VMS.items():
            fields = {"policies": ["t.shared"], "operator_policies": ["operator"], "mac": mac, "addresses": addresses}
            call_api("PUT", f"vms/{vm}", {"tenant": "t", **fields})
            call_api("POST", f"vms/{vm}/place", {"host": self.host.id})

    def open_flows(self, vm: str, index: int) -> None:
        """No flooded frame can reopen a steady flow, so one that the agent has lost stays lost."""
        (mac, addresses), family, port = VMS[vm], index % 2, 10000 + index
        steady_addresses = (addresses[family], STEADY_REMOTES[family])
        segments: Frames = [(True, (117, 917, ACK)), (False, (917, 117, ACK))]
        inbound: Frames = [(False, (900, 0, SYN)), (True, (100, 917, SYN | ACK)), segments[1]]
        outbound: Frames = [(True, (100, 0, SYN)), (False, (900, 117, SYN | ACK)), segments[0]]
        # Each has the flow, the frames that open it, and those of the flood.
        flows: list[tuple[Flow, Frames, Frames]] = [
            (Flow(vm, "steady", mac, steady_addresses, (port, 5000)), [(True, None)], [(False, None)]),
            (Flow(vm, "steady", mac, steady_addresses, (5000, port)), inbound, segments),
        ]
        for name, remotes in REVOCABLE_REMOTES.items():
            flow = Flow(vm, f"revocable-{name}", mac, (addresses[family], remotes[family]), (port, 6000))
            flows.append((flow, [], [(True, None), (False, None)]))
            flows.append((flow, outbound, segments + (outbound[:2] if index % 16 < 2 else [])))
        for step in range(3):
            for flow, (is_egress, tcp_header) in ((flow, frames[step]) for flow, frames, _ in flows if frames):
                self.send_frame(Template(flow, self.host.id, is_egress, tcp_header))
            flows = [(flow, (opening * 3)[:3], flooded) for flow, opening, flooded in flows]
            time.sleep(0.002)
        for host in self.cluster.hosts:
            self.flood.templates += [Template(flow, host.id, *frame) for flow, _, frames in flows for frame in frames]

    def send_frame(self, template: Template) -> None:
        descriptor = self.flood.descriptors[self.flood.find_descriptor_index(template)]
        os.write(descriptor, template.flow.build_frame(template.is_egress, template.tcp_header))

    def select_frames(self, group: str, vm: str, host: Host | None = None) -> list[int]:
        def is_selected(template: Template) -> bool:
            is_reply = template.flow.group.startswith("revocable") and not template.is_egress
            has_group = is_reply if group == "replies" else template.flow.group.startswith(group)
            return has_group and template.flow.vm.startswith(vm) and (host is None or template.host == host.id)

        return self.flood.select_templates(is_selected)

    def wait_for_flows(self, indexes: list[int]) -> None:
        start_ns = time.monotonic_ns()
        while lost := [
            self.flood.templates[index]
            for index, time_ns in zip(indexes, self.flood.read_field(LAST_DELIVERED_NS, indexes), strict=True)
            if time_ns < start_ns
        ]:
            check_condition(time.monotonic_ns() < start_ns + 20e9, f"{len(lost)} frames no longer pass: {lost[:3]}")
            time.sleep(0.01)

    def count_hits(self) -> int:
        caches = [port["flow_cache"] for port in self.host.run_local_command("port", "list")]
        return sum(cache["forwarded"] for cache in caches) if all(cache["is_used"] for cache in caches) else 0

    def wait_for_caches(self) -> None:
        self.wait_for_flows(self.select_frames("", "", self.host))
        hit_count = self.count_hits()
        wait_until(lambda: self.count_hits() > hit_count + 1000, "the kernel forwards")

    def require_no_frames(self, indexes: list[int], start_ns: int, description: str) -> None:
        """Fails if a frame of `indexes` that was sent after `start_ns` has passed."""
        times = self.flood.read_field(LAST_DELIVERED_NS, indexes)
        late = [self.flood.templates[index] for index, time in zip(indexes, times, strict=True) if time > start_ns]
        delay_ms = (max(times) - start_ns) / 1e6
        check_condition(not late, f"{len(late)} frames passed until {delay_ms:.3f} ms after {description}: {late[:2]}")
        self.margins_ms.append(-delay_ms)

    def observe_frames(self, indexes: list[int], duration_s: float = OBSERVATION_S) -> None:
        sent_count = sum(self.flood.read_field(SENT_COUNT, indexes))
        time.sleep(duration_s)
        self.counts["forbidden frames"] += sum(self.flood.read_field(SENT_COUNT, indexes)) - sent_count

    def check_revocation(self, name: str = "", recover: Callable[[], object] = lambda: None) -> None:
        """`recover` runs between the acknowledgement and the restoration."""
        name = name or self.random.choice(list(self.changes))
        revocation, restoration, group, vm = self.changes[name]
        indexes = self.select_frames(group, vm)
        self.cluster.call_api(*revocation)
        acknowledged_ns = time.monotonic_ns()
        self.observe_frames(indexes)
        recover()
        self.require_no_frames(indexes, acknowledged_ns, f"the acknowledgement of {name!r}")
        self.cluster.call_api(*restoration)
        self.counts["revocations"] += 1

    def is_gate_open(self, vm: str) -> bool:
        return self.host.try_local_command("local", "wait", vm).returncode == 0

    def wait_for_gates(self) -> None:
        for vm in VMS:
            wait_until(partial(self.is_gate_open, vm), f"the gate of {vm} is open")
        self.observe_frames(self.select_frames("", "", self.other_host))

    def start_agent(self, *launcher: Argument) -> None:
        self.host.namespace.start_process(self.host.id, *launcher, *self.host.agent_command)

    def check_changes(self) -> None:
        for name in self.changes:
            self.wait_for_caches()
            self.check_revocation(name)

    def check_migration(self) -> None:
        source, releases = self.host, dict[str, int]()
        for vm in VMS:
            epoch = self.cluster.call_api("POST", f"vms/{vm}/migration", {"target": self.other_host.id})["epoch"]
            self.check_revocation()
            self.wait_for_flows(self.select_frames("", vm, source))
            if is_local := self.random.random() < 0.5:
                source.run_local_command("local", "release", vm, "--epoch", epoch)
                releases[vm] = time.monotonic_ns()
            self.cluster.call_api("POST", f"vms/{vm}/migration/cutover", {"epoch": epoch})
            releases.setdefault(vm, time.monotonic_ns())
            self.counts["local releases" if is_local else "cutovers"] += 1
            self.check_revocation()
        self.host, self.other_host = self.other_host, self.host
        self.wait_for_caches()
        for vm, released_ns in releases.items():
            self.require_no_frames(self.select_frames("", vm, source), released_ns, f"the release of {vm}")

    def check_takeover(self) -> None:
        """The revocation arrives at a random step."""
        process_id = self.host.run_local_command("local", "status")["process_id"]
        self.host.namespace.start_process(self.host.id, *self.host.agent_command, "--take-over")
        time.sleep(self.random.uniform(0, 0.15))

        def wait_for_successor() -> None:
            wait_until(lambda: self.read_process_id() not in (None, process_id), "the successor runs")
            self.wait_for_gates()

        self.check_revocation(recover=wait_for_successor)

    def read_process_id(self) -> int | None:
        result = self.host.try_local_command("local", "status")
        return int(json.loads(result.stdout)["process_id"]) if result.returncode == 0 else None

    def check_crash(self) -> None:
        """Without `CAP_SYS_ADMIN`, the successor detaches the caches."""
        self.host.kill_agent()
        self.start_agent(*self.random.choice([[], [], ["setpriv", "--bounding-set=-sys_admin"]]))
        time.sleep(self.random.uniform(0, 0.3))
        self.check_revocation(recover=self.wait_for_gates)

    def check_short_pause(self) -> None:
        process_id = self.host.run_local_command("local", "status")["process_id"]
        os.kill(process_id, signal.SIGSTOP)
        threading.Timer(self.random.uniform(0.05, 0.5), os.kill, (process_id, signal.SIGCONT)).start()
        self.check_revocation(recover=self.wait_for_gates)

    def check_long_pause(self) -> None:
        process_id = self.host.run_local_command("local", "status")["process_id"]
        os.kill(process_id, signal.SIGSTOP)

        def resume_agent() -> None:
            os.kill(process_id, signal.SIGCONT)
            self.wait_for_gates()

        self.check_revocation(recover=resume_agent)

    def check_long_crash(self) -> None:
        self.host.kill_agent()

        def restart_agent() -> None:
            self.start_agent()
            self.wait_for_gates()

        self.check_revocation(recover=restart_agent)

    def check_failed_takeover(self) -> None:
        """Either process is killed at a random step. The additional agent exits if the other one still runs."""
        process_id = self.host.run_local_command("local", "status")["process_id"]
        successor = self.host.namespace.start_process(self.host.id, *self.host.agent_command, "--take-over")
        time.sleep(self.random.uniform(0.02, 0.15))
        with suppress(ProcessLookupError):
            os.kill(self.random.choice([process_id, successor.pid]), signal.SIGKILL)

        def restart_agent() -> None:
            time.sleep(0.3)
            self.start_agent()

        thread = threading.Thread(target=restart_agent)
        thread.start()
        self.check_revocation(recover=self.wait_for_gates)
        thread.join()

    def check_abort(self) -> None:
        vm = self.random.choice(list(VMS))
        epoch = self.cluster.call_api("POST", f"vms/{vm}/migration", {"target": self.other_host.id})["epoch"]
        self.host.run_local_command("local", "release", vm, "--epoch", epoch)
        self.wait_for_flows(self.select_frames("", vm, self.other_host))
        self.cluster.call_api("POST", f"vms/{vm}/migration/abort", {"epoch": epoch})
        self.require_fence(vm, self.other_host, "the abort")

    def check_port_detachment(self) -> None:
        self.host.run_local_command("port", "detach", "vm1")
        self.require_fence("vm1", self.host, "`port detach`")
        self.host.run_local_command("port", "attach", "vm1", "--tap", "tap-vm1", "--uplink", "up-vm1")

    def require_fence(
        self, vm: str, host: Host, description: str, recover: Callable[[], object] = lambda: None
    ) -> None:
        fenced_ns = time.monotonic_ns()
        indexes = self.select_frames("", vm, host)
        self.observe_frames(indexes)
        recover()
        self.observe_frames(indexes)
        self.require_no_frames(indexes, fenced_ns, description)

    def finish_with_deletion(self) -> None:
        self.cluster.call_api("DELETE", "vms/vm1")
        self.require_fence("vm1", self.host, "the deletion")

    def finish_with_paused_source(self) -> None:
        epoch = self.cluster.call_api("POST", "vms/vm1/migration", {"target": self.other_host.id})["epoch"]
        process_id = self.host.run_local_command("local", "status")["process_id"]
        os.kill(process_id, signal.SIGSTOP)
        self.cluster.call_api("POST", "vms/vm1/migration/cutover", {"epoch": epoch})

        def resume_agent() -> None:
            os.kill(process_id, signal.SIGCONT)
            self.wait_for_flows(self.select_frames("", "vm2", self.host))

        self.require_fence("vm1", self.host, "a cutover from a paused source", resume_agent)

    def finish_with_dead_source(self) -> None:
        epoch = self.cluster.call_api("POST", "vms/vm1/migration", {"target": self.other_host.id})["epoch"]
        self.host.kill_agent()
        self.cluster.call_api("POST", "vms/vm1/migration/cutover", {"epoch": epoch})

        def restart_agent() -> None:
            self.start_agent()
            self.wait_for_flows(self.select_frames("", "vm2", self.host))

        self.require_fence("vm1", self.host, "a cutover from a dead source", restart_agent)

    def finish_with_empty_disk(self) -> None:
        self.host.kill_agent()
        shutil.rmtree(self.host.data_directory)
        self.start_agent()
        self.check_revocation("add a denial", self.wait_for_gates)


def main() -> None:
    steps = ["changes", "migration", "abort", "takeover", "failed_takeover", "crash", "port_detachment"]
    steps += ["short_pause", "long_pause", "long_crash"]
    last_steps = ["deletion", "paused_source", "dead_source", "empty_disk"]
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--steps", nargs="+", choices=steps, default=steps, help="may repeat a step")
    parser.add_argument("--flows", type=int, default=16, help="for each VM and each of its 8 kinds of flow")
    parser.add_argument("--last-step", choices=last_steps, default="dead_source", help="one that may lose connections")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    with open_testbed() as testbed:
        check = FloodCheck(Cluster(testbed, arguments.binary), arguments.flows, arguments.seed)
        start_time = time.monotonic()
        for step in arguments.steps:
            check.wait_for_caches()
            getattr(check, f"check_{step}")()
            check.wait_for_caches()
            check.counts[step] += 1
            print(f"passed: {step}, at {time.monotonic() - start_time:.0f} s", flush=True)
        getattr(check, f"finish_with_{arguments.last_step}")()
        print(f"passed: {arguments.last_step}")
        indexes = check.select_frames("", "")
        sent_count, delivered_count = (
            sum(check.flood.read_field(field, indexes)) for field in (SENT_COUNT, DELIVERED_COUNT)
        )
        print(f"{sent_count} frames sent, {delivered_count} delivered")
        print(dict(check.counts))
        print(f"margins: at least {min(check.margins_ms):.2f} ms, median {statistics.median(check.margins_ms):.2f} ms")


if __name__ == "__main__":
    main()
