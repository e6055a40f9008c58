"""One bulk load of 9 MB closes every relay's link to the leader again and again, and is never enforced (docs/api.md, Progress).

Trigger: no fault. 32 hosts behind two relays have VMs that share 64 policies of 500 rules. One bulk load edits the
    description of each of those rules, and patches one VM on each host. No verdict changes. With --control the same edits
    and patches are sent as two bulk loads.
Expected: 200 enforced, and no permitted packet is dropped.
Got: the leader copies the edits into each host's effect, and sends a relay all of them as one message, which exceeds the
    link's limit of 96 MiB. The link closes, and the leader repeats the message on each new link, until some later write
    happens to push the entry out of the effect log.
"""

import concurrent.futures

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import read_clock, wait_until

HOST_COUNT, VM_COUNT, POLICY_COUNT, RULE_COUNT, OBSERVATION_SECONDS = 32, 4, 16, 500, 31


def build_policies(ticket):
    rules = [
        {**build_rule(f"r{index}", 80 + index), "description": f"ticket {ticket}: ".ljust(120, "x")}
        for index in range(RULE_COUNT)
    ]
    return [{"id": f"acme.p{index}", "rules": rules} for index in range(VM_COUNT * POLICY_COUNT)]


def find_violation():
    with (
        Cluster(relay_count=2, host_count=HOST_COUNT + 1, witness_count=3, has_runtime_directories=True) as cluster,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        hosts, other_host = cluster.hosts[:-1], cluster.hosts[-1]
        cluster.create_vm("other", other_host, [build_rule("r", 80)])
        cluster.call_api("POST", "/v1/bulk", {"policies": build_policies(1)})
        vms = [
            {
                "id": f"{host}-vm{vm}",
                "host": host,
                "tenant": "acme",
                "policies": [f"acme.p{vm * POLICY_COUNT + index}" for index in range(POLICY_COUNT)],
            }
            for host in hosts
            for vm in range(VM_COUNT)
        ]
        cluster.call_api("POST", "/v1/bulk", {"vms": vms})
        assert wait_until(lambda: all(cluster.is_forwarded(vm["host"], vm["id"], 80) for vm in vms), 40) is not None
        edits = {"policies": build_policies(2)}
        patches = {"vm_patches": [{"id": f"{host}-vm0", "patch": {"serves_dhcp": True}} for host in hosts]}
        leader, start = cluster.get_status()["leader"], read_clock()

        def send_loads():
            replies = [
                cluster.send_request("POST", "/v1/bulk?timeout_ms=30000", load, store=leader)
                for load in ([edits, patches] if IS_CONTROL else [edits | patches])
            ]
            return replies[-1], read_clock() - start

        result, dropping_counts = executor.submit(send_loads), []
        while read_clock() - start < OBSERVATION_SECONDS:
            verdicts = [cluster.send_probe(host, f"{host}-vm1", 80)[0] for host in hosts]
            dropping_counts.append(sum(verdict not in (0, None) for verdict in verdicts))
            wait_until(lambda: False, 1)
        (status, reply), duration = result.result()
        print(
            f"bulk load: {status} after {duration:.1f} s: {str(reply)[:200]}\nhosts that drop, each second: {dropping_counts}"
        )
        closed_count = sum(
            (cluster.directory / f"{store}.log").read_text().count("exceeds the limit") for store in cluster.stores
        )
        print("links closed for an oversized message:", closed_count)
        if status != 200:
            start = read_clock()
            other_status = cluster.send_request("PUT", "/v1/policies/acme.other", {"rules": []}, store=leader)[0]
            change_status = cluster.send_request("GET", f"/v1/changes/{reply['revision']}", store=leader)[0]
            print(
                f"an unrelated write: {other_status}; then the bulk load's change: {change_status} after {read_clock() - start:.1f} s"
            )
        if status != 200 or any(dropping_counts):
            return [
                f"the bulk load returned {status} after {duration:.1f} s without any fault; {closed_count} links were closed; up to {max(dropping_counts)} hosts dropped permitted traffic"
            ]
    return []


run_case(find_violation)
