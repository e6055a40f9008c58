#!/usr/bin/env python3
"""A restarted host with a large state does not forward again while its rules keep changing.

Trigger: host-0 has 900 VMs with 4,096 addresses each, and a link of 6 MB/s. The policy of one small VM on it changes
300 times a second. The agent is restarted with SIGTERM.
Expected (Recovery, docs/hypervisor.md): the host gets its whole state, follows the later changes, and forwards for a VM that has no change.
Got: each state arrives over 256 effects late, so the leader sends another one, and the host gets no lease.
--slow: the link has 2 MB/s, so the state takes longer than a lease. The host has three times as long.
--control: no edits.
"""

import itertools
import signal
import sys
import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.delay import DelayNetwork
from driver.probes import Prober
from driver.rules import ALLOW_RULE, ALLOWED_PORT, build_rule
from driver.waiting import read_clock, wait_until

VM_COUNT, LOAD_VM_COUNT, BYTE_RATE = 900, 100, 6_000_000
EDIT_RATE, WRITER_COUNT = 300, 4
OBSERVATION_SECONDS, RECOVERY_TIMEOUT_SECONDS = 28, 15
if "--slow" in sys.argv:
    BYTE_RATE, OBSERVATION_SECONDS, RECOVERY_TIMEOUT_SECONDS = 2_000_000, 56, 45


def list_addresses(nic):
    return [f"10.{nic + 1}.0.{index}" for index in range(256)]


def load_vms(cluster):
    nics = [{"id": f"eth{nic}", "addresses": list_addresses(nic)} for nic in range(1, 16)]
    specification = {"tenant": "big", "host": "host-0", "addresses": list_addresses(0), "additional_nics": nics}
    cluster.call_api("PUT", "/v1/policies/big.main", {"rules": [ALLOW_RULE]})
    for start in range(0, VM_COUNT, LOAD_VM_COUNT):
        ids = [f"big-{start + index}" for index in range(LOAD_VM_COUNT)]
        vms = [{"id": vm, "policies": ["big.main"], **specification} for vm in ids]
        cluster.call_api("POST", "/v1/bulk", {"policies": [], "vms": vms})


def run_edits(cluster, ports, stop_event):
    start = read_clock()
    for index in itertools.count():
        if stop_event.wait(max(0, start + index * WRITER_COUNT / EDIT_RATE - read_clock())):
            return
        rules = [ALLOW_RULE, build_rule("other", next(ports))]
        cluster.send_request("PUT", "/v1/policies/acme.edited?wait=false", {"rules": rules})


def check_restart():
    network = DelayNetwork()
    with Cluster(store_count=1, host_count=1, witness_count=3, settle_seconds=1, has_metrics=True) as cluster:
        cluster.create_vm("edited", "host-0", [ALLOW_RULE])
        cluster.create_vm("unchanged", "host-0", [ALLOW_RULE])
        load_vms(cluster)
        network.set_round_trip(["host-0"], [*cluster.relays, *cluster.stores], 0.001, byte_rate=BYTE_RATE)
        stop_event, ports = threading.Event(), itertools.count(2000)
        for _ in range(0 if IS_CONTROL else WRITER_COUNT):
            threading.Thread(target=run_edits, args=(cluster, ports, stop_event), daemon=True).start()
        cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
        time.sleep(1)
        initial_count = cluster.read_metrics("store-0")["leader_host_states"]
        cluster.start_nodes("host-0")
        start, prober = read_clock(), Prober(cluster, "host-0", "unchanged", interval=0.05)
        time.sleep(OBSERVATION_SECONDS)
        prober.stop()
        stop_event.set()
        state_count = cluster.read_metrics("store-0")["leader_host_states"] - initial_count
        last_drop_seconds = max(prober.list_drop_times(), default=start) - start
        forwarded_count = sum(verdict == 0 for _, verdict in prober.samples)
        seconds = wait_until(lambda: cluster.is_forwarded("host-0", "unchanged", ALLOWED_PORT), 30)
        print("seconds from the end of the observation until the host forwards:", seconds)
        return last_drop_seconds > RECOVERY_TIMEOUT_SECONDS, (
            f"{forwarded_count} of {len(prober.samples)} probes were forwarded in {OBSERVATION_SECONDS} s; "
            f"the last drop was at {last_drop_seconds:.1f} s; whole states: {state_count:.0f}"
        )


run_case(check_restart)
