#!/usr/bin/env python3
"""Checks that no revoked traffic passes after the acknowledgement while real chrony slews a node's clock.

One node runs in a QEMU guest, whose time server is 120 s off: the host with a slowed clock, or the leader with a
hastened one. The host is then cut off, and a rule is revoked. This machine's clock is never adjusted. Needs root.
"""

import argparse
import json
import socket
import struct
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from testbed.cluster import add_binary_option, create_rule
from testbed.namespaces import Argument, Namespace, Testbed, check_condition, open_testbed, wait_until
from testbed.node_guest import UPTIME_PORT, start_node_guest

CONTROL_IP, STORE_IP, HOST_IP = "192.0.2.1", "192.0.2.2", "192.0.2.3"
API_PORT, PROBE_PORT = 7443, 7444
NTP_EPOCH_OFFSET_S = 2_208_988_800
# chrony's default limit is 8.33%.
MIN_SLEW_RATE = 0.075
START_TIMEOUT_S = 300


@dataclass(frozen=True)
class Scenario:
    guest_ip: str
    time_server_offset_s: int


SCENARIOS = {"host": Scenario(HOST_IP, -120), "leader": Scenario(STORE_IP, 120)}


def serve_time(server: socket.socket, offset_s: int) -> None:
    """Answers NTP requests as a stratum 1 server whose clock is `offset_s` ahead."""
    with suppress(OSError):
        while True:
            request, client = server.recvfrom(1024)
            now = int((time.time() + offset_s + NTP_EPOCH_OFFSET_S) * 2**32)
            header = struct.pack("!BBBbII4sQ", 0x24, 1, 0, -20, 0, 0, b"TEST", now)
            server.sendto(header + request[40:48] + struct.pack("!QQ", now, now), client)


def read_guest_uptime(control: Namespace, guest_ip: str) -> tuple[float, float]:
    """Returns this machine's time and the guest's, from the quickest of several round trips."""
    samples = []
    for _ in range(10):
        with control.create_socket(socket.AF_INET, socket.SOCK_STREAM) as stream:
            stream.settimeout(30)
            start = time.monotonic()
            stream.connect((guest_ip, UPTIME_PORT))
            uptime = float(stream.recv(100).split()[0])
            samples.append((time.monotonic() - start, time.monotonic(), uptime))
    return min(samples)[1:]


def measure_slew_rate(control: Namespace, guest_ip: str, start: tuple[float, float]) -> float:
    end = read_guest_uptime(control, guest_ip)
    return (end[1] - start[1]) / (end[0] - start[0]) - 1


def send_probes(control: Namespace, stop: threading.Event) -> list[tuple[float, bool]]:
    """Returns the time at which each answered probe was sent, and whether it was forwarded."""
    addresses = socket.inet_aton("203.0.113.9") + socket.inet_aton("10.0.0.5")
    packet = struct.pack("!BBHHHBBH8sHHHH", 0x45, 0, 28, 0, 0, 64, 17, 0, addresses, 5000, 22, 8, 0)
    request = b"\0\x02vm" + bytes.fromhex("020000000001 020000000002 0800") + packet
    results = []
    with control.create_socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.settimeout(0.2)
        while not stop.wait(0.005):
            probe.sendto(struct.pack("!d", time.monotonic()) + request, (HOST_IP, PROBE_PORT))
            with suppress(TimeoutError):
                sent_at, verdict = struct.unpack_from("!dB", probe.recv(100))
                results.append((sent_at, verdict == 0))
    return results


def start_nodes(testbed: Testbed, control: Namespace, binary: Path, guest_ip: str, lease_ms: int) -> list[Argument]:
    """Returns the flags of a client command."""
    state = testbed.directory / "state"
    certificates, token_file = state / "certificates", state / "token"
    authority = ("--authority-directory", certificates)
    state.mkdir()
    control.run_command(binary, "certificate", "create-authority", *authority)
    control.run_command(binary, "certificate", "issue", *authority, "--role", "store", "--name", STORE_IP, "store")
    control.run_command(binary, "certificate", "issue", *authority, "--role", "agent", "agent")
    control.run_command(
        *(binary, "store", "init", "--id", "store", f"--voter=store={STORE_IP}:7400", "--lease-ms", lease_ms),
        *("--data-directory", state / "store", "--token-file", token_file),
    )
    store_flags = [f"--stores={STORE_IP}:7400", f"--api-listen={STORE_IP}:{API_PORT}"]
    store_flags.append(f"--runtime-directory={testbed.memory_directory}")
    agent_flags = [f"--relays={STORE_IP}:7400", f"--probe-address={HOST_IP}:{PROBE_PORT}"]
    for role, address, flags in (("store", STORE_IP, store_flags), ("agent", HOST_IP, agent_flags)):
        command: list[Argument] = [binary, role, "--listen", f"{address}:7400", "--data-directory", state / role]
        command += ["--ca-file", certificates / "ca.pem", "--certificate-file", certificates / f"{role}.pem"]
        command += ["--key-file", certificates / f"{role}.key", *flags]
        if address == guest_ip:
            control.run_ip("tuntap add guest mode tap", "link set guest up master management")
            start_node_guest(control, "guest", address, CONTROL_IP, command, [certificates, *state.glob(role)])
        else:
            native = testbed.create_namespace("native")
            native.connect_namespace("management", control, "native", bridge="management")
            native.run_ip(f"address add {address}/24 dev management")
            native.start_process(role, *command)
    return [f"--api=https://{STORE_IP}:{API_PORT}", "--ca-file", certificates / "ca.pem", "--token-file", token_file]


def run_scenario(testbed: Testbed, binary: Path, name: str, lease_ms: int) -> bool:
    """Returns whether the promise held."""
    scenario = SCENARIOS[name]
    control = testbed.create_namespace("control")
    control.run_ip("link add management up type bridge", f"address add {CONTROL_IP}/24 dev management")
    time_server = testbed.cleanup.enter_context(control.create_socket(socket.AF_INET, socket.SOCK_DGRAM))
    time_server.bind((CONTROL_IP, 123))
    threading.Thread(target=serve_time, args=(time_server, scenario.time_server_offset_s), daemon=True).start()
    client_flags = start_nodes(testbed, control, binary, scenario.guest_ip, lease_ms)

    def apply_rule(action: str) -> None:
        rule = create_rule("ssh", "ingress", "udp", action, destination_ports="22")
        policy_file = testbed.directory / "policy.json"
        policy_file.write_text(json.dumps({"rules": [rule]}))
        control.run_command(binary, "policy", "apply", "ssh", policy_file, "--timeout-ms=100000", *client_flags)

    def is_slewing() -> bool:
        start = read_guest_uptime(control, scenario.guest_ip)
        time.sleep(3)
        return abs(measure_slew_rate(control, scenario.guest_ip, start)) > MIN_SLEW_RATE

    host_command = (binary, "host", "get", "agent", *client_flags)
    wait_until(lambda: control.try_command(*host_command).returncode == 0, "the host has joined", START_TIMEOUT_S)
    apply_rule("allow")
    control.run_command(binary, "vm", "create", "vm", "--tenant=t", "--policies=ssh", "--host=agent", *client_flags)
    wait_until(is_slewing, "chrony slews at its maximum rate", START_TIMEOUT_S)

    stop = threading.Event()
    with ThreadPoolExecutor() as executor:
        probing = executor.submit(send_probes, control, stop)
        try:
            start = read_guest_uptime(control, scenario.guest_ip)
            # Isolated ports of a bridge reach the bridge's own address, but not each other.
            control.run_ip(*(f"link set {port} type bridge_slave isolated on" for port in ("guest", "native")))
            cut_off_at = time.monotonic()
            apply_rule("deny")
            acknowledged_at = time.monotonic()
            time.sleep(3)
            slew_rate = measure_slew_rate(control, scenario.guest_ip, start)
        finally:
            stop.set()
    probes = probing.result()

    last_forwarded_at = max((sent_at for sent_at, is_forwarded in probes if is_forwarded), default=0)
    late_verdicts = [is_forwarded for sent_at, is_forwarded in probes if sent_at > acknowledged_at]
    print(
        f"{name}: slewed by {slew_rate:+.1%}; acknowledged {acknowledged_at - cut_off_at:.2f} s after the cut; "
        f"last forwarded {(last_forwarded_at - acknowledged_at) * 1000:+.0f} ms from then; "
        f"{sum(late_verdicts)} of {len(late_verdicts)} later probes forwarded",
        flush=True,
    )
    is_slew_adverse = slew_rate * scenario.time_server_offset_s > 0 and abs(slew_rate) > MIN_SLEW_RATE
    check_condition(is_slew_adverse, f"chrony slewed by only {slew_rate:+.1%} during the measurement")
    check_condition(last_forwarded_at > cut_off_at + lease_ms / 2000, "the host did not forward on its lease")
    check_condition(len(late_verdicts) >= 10, f"only {len(late_verdicts)} probes were answered after the revocation")
    return not any(late_verdicts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--scenario", choices=SCENARIOS, action="append", help="the slewed node (default: each)")
    parser.add_argument("--lease-ms", type=int, default=10_000, help="the error grows with it (default: %(default)s)")
    arguments = parser.parse_args()
    results = []
    for name in arguments.scenario or SCENARIOS:
        with open_testbed() as testbed:
            results.append(run_scenario(testbed, arguments.binary, name, arguments.lease_ms))
    sys.exit(0 if all(results) else "revoked traffic was forwarded after the acknowledgement")


if __name__ == "__main__":
    main()
