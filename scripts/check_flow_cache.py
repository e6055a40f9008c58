#!/usr/bin/env python3
"""Records real frames in the kernel's flow cache under revocations, pauses, kills, takeovers and migrations.

No frame may pass after its acknowledgement or fence. Needs root, and Linux 6.6 or later.
"""

import argparse
import os
import signal
import sys
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from itertools import count, pairwise

from testbed.cluster import Cluster, Host, add_binary_option, create_rule
from testbed.descriptor_store import DescriptorStore
from testbed.filters import CLIENT_ADDRESSES, VM_ADDRESSES, VM_ID, VM_MAC
from testbed.frame_record import ACK, FIN, PEER_INDEX, SYN, RecordedNetwork, build_packet, read_port
from testbed.namespaces import Argument, check_condition, open_testbed, wait_until
from testbed.taps import NO_OFFLOADS, VIRTIO_HEADER
from testbed.upgrade import build_released_binary

# No rule allows ingress, so a frame of the peer passes only in a tracked connection.
STEADY_PORT, REVOKED_PORT, LEASE_S = 5000, 6000, 5
STEADY_RULES = [
    create_rule("steady", "egress", "udp", destination_ports="5000-5999"),
    create_rule("tcp", "egress", "tcp"),
]
REVOKED_RULE = create_rule("revoked", "egress", "udp", destination_ports=str(REVOKED_PORT))
HANDSHAKE_TIMEOUT_S, UDP_TIMEOUT_S = 3, 4
TIMEOUTS = [
    f"EPOCHWALL_TCP_HANDSHAKE_TIMEOUT_SECONDS={HANDSHAKE_TIMEOUT_S}",
    f"EPOCHWALL_UDP_TIMEOUT_SECONDS={UDP_TIMEOUT_S}",
]
NEEDS_CHECKSUM, UDP_FRAGMENTS, UDP_SEGMENTS = 1, 3, 5
UNUSED_PORTS = count(5001)
# `bpf(BPF_PROG_DETACH)` for the first program of BPF_TCX_INGRESS. Debian's `bpftool` is too old for that.
DETACHING_SCRIPT = """
import ctypes, socket, struct
attributes = struct.pack("4I", socket.if_nametoindex("tap0"), 0, 46, 8)
assert ctypes.CDLL(None).syscall(321, 9, attributes, len(attributes)) == 0
"""


def drop_capabilities(*names: str) -> list[Argument]:
    return ["setpriv", "--bounding-set", ",".join(f"-{name}" for name in names)]


class FlowCacheCheck:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.network = cluster, RecordedNetwork(cluster)
        self.host = self.network.add_host("env", *TIMEOUTS)
        # Its boot clock is a day ahead of the one that the kernel's program reads.
        self.other_host = self.network.add_host("unshare", "--time", "--boottime=86400")
        cluster.create_vm(VM_ID, self.host, [*STEADY_RULES, REVOKED_RULE], VM_MAC, [VM_ADDRESSES[4]])
        cluster.call_api("PUT", "address-sets/blocked", {"addresses": ["198.51.100.1"]})
        block_rule = create_rule(
            "blocked", "egress", "udp", "deny", destination_set="blocked", destination_ports="6000"
        )
        cluster.call_api("PUT", "policies/block-list", {"rules": [block_rule]})
        cluster.call_api("PUT", "fleet-policies", {"policies": ["block-list"]})
        status = read_port(self.host)["flow_cache"]
        check_condition(status["is_used"], f"the port has no flow cache: {status['reason']}")

    def count_frames(self, host: Host | None = None) -> tuple[int, int]:
        """Returns the hits, and the misses that were forwarded."""
        port = read_port(host or self.host)
        return port["flow_cache"]["forwarded"], port["transmitted"] - port["flow_cache"]["forwarded"]

    def wait_for_hits(self, host: Host | None = None) -> None:
        initial_count = self.count_frames(host)[0]
        wait_until(lambda: self.count_frames(host)[0] > initial_count + 20, "the kernel forwards")

    def restart_agent(self, *launcher: Argument) -> None:
        self.host.namespace.start_process(self.host.id, *launcher, *self.host.agent_command)
        self.wait_for_gate()

    def wait_for_gate(self) -> None:
        wait_until(lambda: self.host.try_local_command("local", "wait", VM_ID).returncode == 0, "the gate is open")

    def get_process_id(self, host: Host | None = None) -> int:
        return int((host or self.host).run_local_command("local", "status")["process_id"])

    def revoke_rule(self) -> None:
        self.cluster.call_api("PATCH", f"policies/{VM_ID}", {"remove": [REVOKED_RULE["id"]]})

    def restore_rule(self) -> None:
        self.cluster.call_api("PATCH", f"policies/{VM_ID}", {"add": [REVOKED_RULE]})

    def require_revocation(self, revoke: Callable[[], object], description: str, duration_s: float = 0.03) -> int:
        """The flows must be sent continuously. Returns the time at which `revoke` returned."""
        revoke()
        acknowledged_ns = time.monotonic_ns()
        for sender_index in (0, 1, PEER_INDEX):
            self.network.send_frame(sender_index, REVOKED_PORT)
        time.sleep(duration_s)
        self.require_no_frames(acknowledged_ns, description)
        return acknowledged_ns

    def require_no_frames(self, acknowledged_ns: int, description: str) -> None:
        self.network.read_frames()
        late_frames = self.network.list_deliveries(acknowledged_ns, REVOKED_PORT)
        check_condition(not late_frames, f"{len(late_frames)} frames passed after {description}: {late_frames[:2]}")

    def measure_longest_gap_ms(self) -> float:
        times = sorted(item.sent_ns for item in self.network.list_deliveries(0, STEADY_PORT) if item.is_egress)
        return max(later - earlier for earlier, later in pairwise(times)) / 1e6

    def check_hits_are_counted(self) -> None:
        def count_forwarded() -> int:
            counters = self.host.run_local_command("local", "counters", VM_ID)
            return sum(counters[direction]["forwarded"] for direction in ("ingress", "egress"))

        with self.network.send_continuously([STEADY_PORT]):
            self.network.wait_for_both_directions(STEADY_PORT)
        initial_counts, initial_total = self.count_frames(), count_forwarded()
        with self.network.send_continuously([STEADY_PORT]) as round_count:
            time.sleep(0.3)
        delivered_count = len(self.network.deliveries)
        hit_count = self.count_frames()[0] - initial_counts[0]
        counts = [2 * round_count[0], delivered_count, hit_count, count_forwarded() - initial_total]
        check_condition(len(set(counts)) == 1, f"sent, delivered, hit and counted: {counts}")

    def check_altered_frames_of_a_cached_flow(self) -> None:
        def count_deliveries(header: bytes, alter_frame: Callable[[bytes], bytes]) -> int:
            start_ns = time.monotonic_ns()
            os.write(self.network.taps[0], header + alter_frame(self.network.create_frame(0, STEADY_PORT)))
            self.network.read_frames(0.1)
            return len(self.network.list_deliveries(start_ns))

        def replace_bytes(offset: int, content: bytes) -> Callable[[bytes], bytes]:
            return lambda frame: frame[:offset] + content + frame[offset + len(content) :]

        cases: dict[str, tuple[bytes, Callable[[bytes], bytes]]] = {
            "another MAC": (NO_OFFLOADS, replace_bytes(11, b"\x77")),
            "another address": (NO_OFFLOADS, replace_bytes(29, b"\x77")),
            "a later fragment": (NO_OFFLOADS, replace_bytes(20, b"\x00\x08")),
            "a wrong UDP length": (NO_OFFLOADS, replace_bytes(38, b"\x00\x09")),
            "a VLAN tag": (NO_OFFLOADS, lambda frame: frame[:12] + b"\x81\x00\x00\x05" + frame[12:]),
            "a checksum over its port": (VIRTIO_HEADER.pack(NEEDS_CHECKSUM, 0, 0, 0, 34, 2), bytes),
        }
        for description, case in cases.items():
            check_condition(count_deliveries(NO_OFFLOADS, bytes) == 1, "the unaltered frame does not pass")
            check_condition(count_deliveries(*case) == 0, f"a frame with {description} passed")
        hit_count = self.count_frames()[0]
        count_deliveries(VIRTIO_HEADER.pack(NEEDS_CHECKSUM, 0, 0, 0, 34, 6), bytes)
        count_deliveries(VIRTIO_HEADER.pack(NEEDS_CHECKSUM, UDP_SEGMENTS, 42, 8, 34, 6), bytes)
        check_condition(self.count_frames()[0] == hit_count + 2, "a frame with UDP's own offloads missed")
        _, miss_count = self.count_frames()
        datagram = build_packet(True, STEADY_PORT, bytes(3000), None)
        os.write(self.network.taps[0], VIRTIO_HEADER.pack(NEEDS_CHECKSUM, UDP_FRAGMENTS, 42, 1400, 34, 6) + datagram)
        wait_until(lambda: self.count_frames()[1] == miss_count + 3, "the agent has forwarded three fragments")

    def check_revocations(self) -> None:
        policy, blocked = f"policies/{VM_ID}", [CLIENT_ADDRESSES[4]]
        denial = {**REVOKED_RULE, "id": "denial", "action": "deny", "priority": 1}
        fillers = [create_rule(f"r{port}", "egress", "sctp", destination_ports=str(port)) for port in range(1, 200)]
        # Each has the method and the path, the bodies that revoke and restore, and whether the other flow stays cached.
        changes: list[tuple[str, str, object, object, bool]] = [
            ("PATCH", policy, {"remove": ["revoked"]}, {"add": [REVOKED_RULE]}, True),
            ("PATCH", policy, {"add": [denial]}, {"remove": ["denial"]}, True),
            ("PATCH", "address-sets/blocked", {"add": blocked}, {"remove": blocked}, False),
            ("PUT", policy, {"rules": STEADY_RULES + fillers}, {"rules": [*STEADY_RULES, REVOKED_RULE]}, False),
            ("PATCH", f"vms/{VM_ID}", {"policies": []}, {"policies": [VM_ID]}, False),
            ("PATCH", f"vms/{VM_ID}", {"addresses": ["10.0.0.99"]}, {"addresses": [VM_ADDRESSES[4]]}, False),
            ("PATCH", f"vms/{VM_ID}", {"mac": "52:54:00:00:00:99"}, {"mac": VM_MAC}, False),
        ]
        for method, path, revocation, restoration, is_selective in changes * 3:
            with self.network.send_continuously([STEADY_PORT, REVOKED_PORT]):
                self.network.wait_for_both_directions(REVOKED_PORT)
                self.wait_for_hits()
                _, miss_count = self.count_frames()
                self.require_revocation(partial(self.cluster.call_api, method, path, revocation), f"{method} {path}")
                has_misses = self.count_frames()[1] > miss_count
                check_condition(not (is_selective and has_misses), f"{method} {path} cleared an unaffected flow")
                self.cluster.call_api(method, path, restoration)

    def check_block_list_edits_keep_other_flows(self) -> None:
        with self.network.send_continuously([STEADY_PORT]):
            self.network.wait_for_both_directions(STEADY_PORT)
            self.wait_for_hits()
            _, miss_count = self.count_frames()
            for index in range(2, 22):
                self.cluster.call_api("PATCH", "address-sets/blocked", {"add": [f"198.51.100.{index}"]})
            check_condition(self.count_frames()[1] == miss_count, "blocking another address cleared a flow")

    def check_successors_of_a_dead_agent(self) -> None:
        """Each opens its session without waiting for the lease, and must first stop the cache."""
        port_file = self.host.data_directory / "ports.json"
        successors: dict[str, list[Argument]] = {
            "the same options": [],
            "no CAP_SYS_ADMIN": drop_capabilities("sys_admin"),
            "no capability for BPF": drop_capabilities("sys_admin", "bpf", "perfmon"),
            "the cache off": ["env", "EPOCHWALL_FLOW_CACHE=off"],
            "no port file": [],
        }
        for description, launcher in successors.items():
            with self.network.send_continuously([STEADY_PORT, REVOKED_PORT]):
                self.network.wait_for_both_directions(REVOKED_PORT)
                self.wait_for_hits()
                self.host.kill_agent()
                if description == "no port file":
                    port_file.unlink()
                self.restart_agent(*launcher)
                self.require_revocation(self.revoke_rule, f"a revocation on a successor with {description}", 0.2)
                self.restore_rule()
                self.host.run_local_command("port", "attach", VM_ID, "--tap", "tap0", "--uplink", "uplink")
                self.network.wait_for_both_directions(STEADY_PORT)
            status = read_port(self.host)["flow_cache"]
            print(f"  {description}: a gap of {self.measure_longest_gap_ms():.0f} ms; {status['reason'] or 'cached'}")
            expected = {"no capability for BPF": "CAP_BPF", "the cache off": "--flow-cache off"}.get(description)
            check_condition(expected in status["reason"] if expected else status["is_used"], f"unexpected: {status}")
            self.host.kill_agent(signal.SIGTERM)
            self.restart_agent()

    def check_successor_with_the_capabilities_of_the_package(self) -> None:
        """It continues the cache through the descriptor that systemd keeps."""
        store, launcher = (
            DescriptorStore(self.host),
            ["setpriv", "--bounding-set=-all,+net_raw,+net_admin,+bpf,+perfmon"],
        )
        self.host.kill_agent(signal.SIGTERM)
        store.start_agent(*launcher)
        self.wait_for_gate()
        with self.network.send_continuously([STEADY_PORT, REVOKED_PORT]):
            for _ in range(2):
                self.wait_for_hits()
                self.network.wait_for_both_directions(STEADY_PORT)
                names = {name for name in store.stored if name != VM_ID}
                self.host.kill_agent()
                store.start_agent(*launcher)
                self.wait_for_gate()
                self.wait_for_hits()
                check_condition(len(names) == 1 and names < set(store.stored), f"{names} became {set(store.stored)}")
                self.require_revocation(self.revoke_rule, "a revocation in an inherited cache", 0.2)
                self.restore_rule()
        self.host.kill_agent(signal.SIGTERM)
        self.restart_agent()

    def check_detached_program(self) -> None:
        wait_until(lambda: read_port(self.host)["flow_cache"]["is_used"], "the port has a cache")
        self.host.namespace.run_command(sys.executable, "-c", DETACHING_SCRIPT)
        disconnections = read_port(self.host)["disconnections"]
        check_condition("was detached" in str(disconnections), f"`port list` shows {disconnections}")
        with self.network.send_continuously([STEADY_PORT]):
            self.host.run_local_command("port", "attach", VM_ID, "--tap", "tap0", "--uplink", "uplink")
            self.network.wait_for_both_directions(STEADY_PORT)
            self.wait_for_hits()

    def check_stopped_agent(self) -> None:
        with self.network.send_continuously([REVOKED_PORT]):
            self.wait_for_hits()
            self.require_revocation(lambda: self.host.kill_agent(signal.SIGTERM), "the agent's stop")
            self.restart_agent()
            self.wait_for_hits()
            self.require_revocation(lambda: self.host.run_local_command("port", "detach", VM_ID), "`port detach`")
            self.host.run_local_command("port", "attach", VM_ID, "--tap", "tap0", "--uplink", "uplink")

    def check_takeovers(self) -> None:
        with self.network.send_continuously([STEADY_PORT, REVOKED_PORT]):
            self.network.wait_for_both_directions(STEADY_PORT)
        with self.network.send_continuously([STEADY_PORT, REVOKED_PORT]) as round_count:
            for _ in range(5):
                self.wait_for_hits()
                self.host.run_local_command("local", "restart")
                self.wait_for_hits()
                check_condition(self.count_frames()[1] == 0, "a takeover cleared a flow")
                self.require_revocation(self.revoke_rule, "a revocation on a successor")
                self.restore_rule()
        counts = Counter(self.network.list_deliveries(0, STEADY_PORT))
        check_condition(
            len(counts) == counts.total() == 2 * round_count[0], f"{counts.total()} of {round_count} rounds"
        )

    def exchange_segments(self, remote_port: int, segments: list[tuple[int, tuple[int, int, int]]]) -> int:
        """Returns how many have passed."""
        start_ns = time.monotonic_ns()
        for sender_index, header in segments:
            self.network.send_frame(sender_index, remote_port, header)
            self.network.read_frames(0.05)
        return len(self.network.list_deliveries(start_ns, remote_port))

    def check_state_that_only_the_kernel_has_seen(self) -> None:
        """Each segment has 24 bytes. An entry in its handshake, or a closed one, expires before the last segments."""
        handshake = [(PEER_INDEX, (900, 125, SYN | ACK)), (0, (125, 925, ACK))]
        closure = [(0, (149, 925, FIN | ACK)), (PEER_INDEX, (925, 174, FIN | ACK))]
        ports = [(next(UNUSED_PORTS), next(UNUSED_PORTS)) for _ in range(3)]
        for (open_port, closed_port), interruption in zip(ports, ("crash", "takeover", "stop"), strict=True):
            wait_until(lambda: read_port(self.host)["flow_cache"]["is_used"], "the port has a cache")
            process_id = self.get_process_id()
            syn_count = sum(self.exchange_segments(port, [(0, (100, 0, SYN))]) for port in (open_port, closed_port))
            os.kill(process_id, signal.SIGSTOP)
            counts = [
                self.exchange_segments(open_port, handshake),
                self.exchange_segments(closed_port, handshake + closure),
            ]
            check_condition([syn_count, *counts] == [2, 2, 4], f"a paused agent's cache forwarded {counts} segments")
            os.kill(process_id, signal.SIGKILL if interruption == "crash" else signal.SIGCONT)
            if interruption == "takeover":
                self.host.run_local_command("local", "restart")
                continue
            if interruption == "stop":
                self.host.kill_agent(signal.SIGTERM)
            self.restart_agent()
        udp_port = next(UNUSED_PORTS)
        for _ in range(2 * UDP_TIMEOUT_S + 2):
            self.network.send_frame(0, udp_port)
            time.sleep(0.5)
        start_ns = time.monotonic_ns()
        self.network.send_frame(PEER_INDEX, udp_port)
        for pair in ports:
            counts = [self.exchange_segments(port, [(PEER_INDEX, (925, 149, ACK))]) for port in pair]
            check_condition(counts == [1, 0], f"an open and a closed connection passed {counts} segments")
        replies = [item for item in self.network.list_deliveries(start_ns, udp_port) if not item.is_egress]
        check_condition(len(replies) == 1, "a flow that was active only in the kernel has expired")

    def migrate_vm(self, source: Host, target: Host) -> None:
        source_index, target_index = map(self.cluster.hosts.index, (source, target))
        port = next(UNUSED_PORTS)
        with self.network.send_continuously([STEADY_PORT, REVOKED_PORT]):
            self.wait_for_hits(source)
            epoch = self.cluster.call_api("POST", f"vms/{VM_ID}/migration", {"target": target.id})["epoch"]
            for sender_index, header in ((source_index, (100, 0, SYN)), (PEER_INDEX, (900, 125, SYN | ACK))):
                self.network.send_frame(sender_index, port, header)
                time.sleep(0.01)
            self.network.send_frame(source_index, port, (125, 925, ACK))
            source.run_local_command("local", "release", VM_ID, "--epoch", epoch)
            released_ns = time.monotonic_ns()
            self.network.wait_for_both_directions(STEADY_PORT, target_index)
            self.cluster.call_api("POST", f"vms/{VM_ID}/migration/cutover", {"epoch": epoch})
            self.wait_for_hits(target)
            self.require_revocation(self.revoke_rule, "a revocation on a migration's target")
            self.restore_rule()
        late_frames = [item for item in self.network.list_deliveries(released_ns) if item.host_index == source_index]
        check_condition(not late_frames, f"the source forwarded {len(late_frames)} frames after its release")
        time.sleep(HANDSHAKE_TIMEOUT_S + 1.5 if target is self.host else 0)
        passed_count = self.exchange_segments(port, [(PEER_INDEX, (925, 149, ACK))])
        check_condition(passed_count == 1, "a connection that the source's kernel established was lost")

    def check_migrations(self) -> None:
        self.migrate_vm(self.host, self.other_host)
        self.silence_agent(self.other_host, signal.SIGSTOP)
        self.migrate_vm(self.other_host, self.host)

    def silence_agent(self, host: Host, signal_number: int) -> None:
        host_index, process_id = self.cluster.hosts.index(host), self.get_process_id(host)
        with self.network.send_continuously([STEADY_PORT, REVOKED_PORT], 0.002):
            self.network.wait_for_both_directions(REVOKED_PORT, host_index)
            self.wait_for_hits(host)
            os.kill(process_id, signal_number)
            silent_ns = time.monotonic_ns()
            acknowledged_ns = self.require_revocation(
                self.revoke_rule, "a revocation that waited for a silent host", 0.3
            )
            duration_s = (max(item.sent_ns for item in self.network.deliveries) - silent_ns) / 1e9
            check_condition(0.5 < duration_s < 0.75 * LEASE_S, f"cached flows lasted for {duration_s} s")
            if signal_number == signal.SIGKILL:
                self.restart_agent()
            else:
                os.kill(process_id, signal.SIGCONT)
            self.network.wait_for_both_directions(STEADY_PORT, host_index)
            self.require_no_frames(acknowledged_ns, "the return of a silent host")
            self.restore_rule()

    def check_paused_agent(self) -> None:
        """This and the next check put the host on probation, which shortens its lease, so they come late."""
        self.silence_agent(self.host, signal.SIGSTOP)

    def check_dead_agent(self) -> None:
        self.silence_agent(self.host, signal.SIGKILL)

    def check_release_0_3(self) -> None:
        released_binary = build_released_binary("0.3")
        command = [released_binary if item == self.host.binary else item for item in self.host.agent_command]
        wait_until(lambda: read_port(self.host)["flow_cache"]["is_used"], "the port has a cache")
        self.host.kill_agent()
        result = self.host.namespace.try_command(*command, timeout_s=20)
        check_condition(result.returncode != 0 and "ports.json" in result.stderr, f"0.3 ignored a cache: {result}")
        self.restart_agent()
        self.host.kill_agent(signal.SIGTERM)
        self.host.namespace.start_process(self.host.id, *command)
        wait_until(lambda: self.host.try_local_command("port", "list").returncode == 0, "0.3 runs after a stop")
        check_condition(read_port(self.host)["tap"] == "tap0", "0.3 lacks the port")


def main() -> None:
    checks = [name for name in vars(FlowCacheCheck) if name.startswith("check_")]
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--checks", nargs="+", choices=checks, default=checks)
    arguments = parser.parse_args()
    with open_testbed() as testbed:
        check = FlowCacheCheck(Cluster(testbed, arguments.binary))
        for name in arguments.checks:
            getattr(check, name)()
            print(f"passed: {name}", flush=True)


if __name__ == "__main__":
    main()
