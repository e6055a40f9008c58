"""Policies, VMs and connections that several cases create and check."""

import concurrent.futures
import itertools
import time

from driver.addresses import EXTERNAL_ADDRESS, VM_ADDRESS
from driver.errors import require
from driver.frames import ACK, EGRESS, INGRESS, build_handshake, build_tcp_frame
from driver.probes import is_forwarded_from
from driver.rules import ALLOW_RULE, build_rule
from driver.waiting import read_clock

GROUP_COUNT, POLICY_COUNT = 8192, 16


def create_group_scenario(cluster):
    """Places `client` (10.0.0.7, in the group acme.admin) on host-0, and `server` on host-1, which admits that group to port 22."""
    rule = {
        "id": "ssh",
        "priority": 1,
        "direction": "ingress",
        "action": "allow",
        "protocol": "udp",
        "destination_ports": "22",
        "source_group": "acme.admin",
    }
    cluster.call_api("PUT", "/v1/policies/acme.admin", {"rules": []})
    cluster.call_api("PUT", "/v1/policies/acme.server", {"rules": [rule]})
    for vm, policy, address, host in [
        ("client", "acme.admin", "10.0.0.7", "host-0"),
        ("server", "acme.server", "10.0.0.5", "host-1"),
    ]:
        cluster.call_api("PUT", f"/v1/vms/{vm}", {"tenant": "acme", "policies": [policy], "addresses": [address]})
        cluster.call_api("POST", f"/v1/vms/{vm}/place", {"host": host})
    require(is_group_member_admitted(40000), "host-1 does not forward from 10.0.0.7 before the trigger")


def is_group_member_admitted(source_port):
    return is_forwarded_from("host-1", "server", "10.0.0.7", "10.0.0.5", 22, source_port)


def create_large_policies(cluster, token, has_references):
    """Has tenant globex create GROUP_COUNT empty policies, and POLICY_COUNT policies of 4,096 rules. Returns the ids of the latter."""
    leader = cluster.get_status()["leader"]

    def put_policy(policy, rules):
        while (
            status := cluster.send_request("PUT", f"/v1/policies/{policy}", {"rules": rules}, leader, token=token)[0]
        ) == 429:
            time.sleep(0.02)
        require(status == 200, f"PUT of {policy} returned {status}")

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda index: put_policy(f"globex.group-{index}", []), range(GROUP_COUNT)))
    rules = [build_rule(f"rule-{index}", index + 1) for index in range(GROUP_COUNT // 2)]
    for index, rule in enumerate(rules if has_references else []):
        rule.update(source_group=f"globex.group-{2 * index}", destination_group=f"globex.group-{2 * index + 1}")
    policies = [f"globex.policy-{index}" for index in range(POLICY_COUNT)]
    for policy in policies:
        put_policy(policy, rules)
    return policies


def create_set_policies(cluster, policy_count, set_count, names_sets):
    """Returns the ids of new policies of tenant `busy`. Each rule names a set of one address, or else that address."""
    addresses = [f"10.9.{index >> 8}.{index & 255}" for index in range(set_count)]
    rules = [
        {
            **build_rule(f"r{index}", 443),
            **({"source_set": f"busy.s{index}"} if names_sets else {"source": address}),
        }
        for index, address in enumerate(addresses)
    ]
    policies = [f"busy.p{index}" for index in range(policy_count)]
    cluster.call_api(
        "POST",
        "/v1/bulk",
        {
            "address_sets": [
                {"id": f"busy.s{index}", "addresses": [address]} for index, address in enumerate(addresses)
            ],
            "policies": [{"id": policy, "rules": rules} for policy in policies],
        },
    )
    return policies


def measure_slowest_change(cluster, vm, deadline, store):
    """Changes a rule of a VM from `create_vm` twice a second until `deadline`. Returns the longest wait in seconds."""
    durations = []
    while (sent := read_clock()) < deadline:
        rules = [build_rule("r", 80), build_rule("s", 81 + len(durations))]
        cluster.send_request("PUT", f"/v1/policies/acme.{vm}", {"rules": rules}, store)
        durations.append(read_clock() - sent)
        time.sleep(0.5)
    return max(durations)


def open_probe_connections(cluster, host, vm, ports):
    """Completes an outbound handshake from each of `ports` through the probe port of `host`."""
    packets = [packet for port in ports for packet in build_handshake(VM_ADDRESS, EXTERNAL_ADDRESS, port, 443, EGRESS)]
    verdicts = set(cluster.get_verdicts(host, vm, packets))
    require(verdicts == {"forwarded"}, f"the handshakes on {host} got the verdicts {verdicts}")


def count_lost_connections(cluster, host, vm, ports):
    """Returns for how many of `ports` an inbound segment is dropped. Only a tracked connection admits one."""
    packets = [
        (
            build_tcp_frame(EXTERNAL_ADDRESS, VM_ADDRESS, 443, port, ACK, 5001, 1001),
            INGRESS,
        )
        for port in ports
    ]
    verdicts = cluster.get_verdicts(host, vm, packets)
    require(
        set(verdicts) <= {"forwarded", "no_matching_rule"}, f"the segments on {host} got the verdicts {set(verdicts)}"
    )
    return verdicts.count("no_matching_rule")


def run_changes(cluster, stop_event):
    for port in itertools.count(2000):
        if stop_event.wait(0.05):
            return
        cluster.send_request("PUT", "/v1/policies/acme.vm", {"rules": [ALLOW_RULE, build_rule("other", port)]})
