"""One tenant's one-rule edits, within the default quotas, make the host drop another tenant's traffic.

Trigger: the tenant `busy` has 20 VMs on a host, under one policy whose 2,000 rules each name a one-address set. With its own
token it adds and removes one rule that names one more set, 120 times a second with `?wait=false` for 20 s. The default quota
is 200 writes a second. There is no fault.
Expected (P6; "a slow host, a large policy or another VM's index build delays no unrelated change"): the VM of the tenant
`acme` on that host keeps forwarding. The store may refuse or slow the edits.
Got: each edit makes the agent resolve all dependencies of all its VMs again on its event thread. It falls behind, is put on
probation, and drops every VM's traffic with `lease_expired` until well after the last edit.
--control: the edited rule names a set that the policy already names, so the list of references does not change.
Options: --sets N, --vms N, --rate N.
With --vms 300 --sets 4000 --rate 20, one edit occupied the agent's event thread for over a second.
"""

import argparse
import collections
import threading
import time

from driver.case import run_case
from driver.cluster import Cluster
from driver.probes import FORWARDED
from driver.rules import build_rule
from driver.waiting import wait_until

EDIT_SECONDS = 20
NEIGHBOR_PORT = 1000
MAX_DROPPED_SECONDS = 1


def build_set_rule(rule_id, set_index):
    return {
        "id": rule_id,
        "priority": 10,
        "direction": "ingress",
        "action": "allow",
        "protocol": "tcp",
        "destination_ports": str(1 + set_index),
        "source_set": f"busy.s{set_index}",
    }


def measure_dropped_seconds(cluster, options):
    cluster.create_vm("neighbor", "host-0", [build_rule("open", NEIGHBOR_PORT)])
    token = cluster.run_client("token", "create", "busy", "--tenant", "busy").stdout.strip()
    cluster.call_api(
        "POST",
        "/v1/bulk",
        {
            "address_sets": [
                {"id": f"busy.s{index}", "addresses": [f"11.{index >> 8}.{index & 255}.1"]}
                for index in range(options.sets + 1)
            ],
            "policies": [
                {"id": "busy.web", "rules": [build_set_rule(f"r{index}", index) for index in range(options.sets)]}
            ],
        },
    )
    for index in range(options.vms):
        cluster.call_api("PUT", f"/v1/vms/busy-{index}", {"tenant": "busy", "policies": ["busy.web"]})
        cluster.call_api("POST", f"/v1/vms/busy-{index}/place", {"host": "host-0"})
    time.sleep(2)
    if not cluster.is_forwarded("host-0", "neighbor", NEIGHBOR_PORT):
        raise RuntimeError("the neighbor does not forward before the edits")

    seconds_by_verdict, is_finished, start = collections.Counter(), threading.Event(), time.monotonic()

    def record_verdicts():
        previous_time, previous_verdict = time.monotonic(), FORWARDED
        while not is_finished.wait(0.02):
            verdict, now = cluster.send_probe("host-0", "neighbor", NEIGHBOR_PORT)[0], time.monotonic()
            seconds_by_verdict[verdict] += now - previous_time
            if verdict != previous_verdict:
                print(f"{now - start:5.1f} s: the neighbor's verdict is {verdict}", flush=True)
            previous_time, previous_verdict = now, verdict

    recorder = threading.Thread(target=record_verdicts, daemon=True)
    recorder.start()
    statuses = collections.Counter()
    rule = build_set_rule("extra", 0 if options.control else options.sets)
    while time.monotonic() - start < EDIT_SECONDS:
        patch = {"remove": ["extra"]} if statuses[202] % 2 else {"add": [rule]}
        statuses[cluster.send_request("PATCH", "/v1/policies/busy.web?wait=false", patch, token=token)[0]] += 1
        time.sleep(max(0, start + sum(statuses.values()) / options.rate - time.monotonic()))
    print(f"{time.monotonic() - start:5.1f} s: the edits have ended, with the statuses {dict(statuses)}", flush=True)
    if not statuses[202]:
        raise RuntimeError("no edit was accepted")
    wait_until(lambda: cluster.is_forwarded("host-0", "neighbor", NEIGHBOR_PORT), 60)
    is_finished.set()
    recorder.join()
    print(f"seconds by verdict (0 forwarded, 1 gate_closed, 2 lease_expired): {dict(seconds_by_verdict)}")
    return seconds_by_verdict[1] + seconds_by_verdict[2]


def check_case():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    for name, default in [("--sets", 2000), ("--vms", 20), ("--rate", 120)]:
        parser.add_argument(name, type=int, default=default)
    options = parser.parse_args()
    with Cluster(host_count=1) as cluster:
        dropped_seconds = measure_dropped_seconds(cluster, options)
    is_bug = dropped_seconds > MAX_DROPPED_SECONDS
    return is_bug, (f"another tenant's permitted traffic was dropped for {dropped_seconds:.1f} s")


run_case(check_case)
