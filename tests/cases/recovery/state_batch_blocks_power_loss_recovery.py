#!/usr/bin/env python3
"""After a power loss of the store, the hosts' states exceed one link message together, and the store stays suspended (Recovery, docs/store.md).

Trigger: 280 hosts behind two relays each hold 20 VMs with 16 NICs of 256 IPv6 addresses, so a host's state has 1.5 MB.
All three store nodes lose power, and start again at once. Witnesses, relays and agents keep running.
Expected: traffic continues, and changes are acknowledged again within about 10 s.
Got: no change is acknowledged. The leader puts up to 256 states in one message, exceeds the link's 96 MiB, closes the
link, and repeats that.
Control: each host has 3 such VMs, so that 256 states fit.
"""

import random
import shutil
import time

from driver.api import encode_json
from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.load import OUTAGE_RETRIES, LoadCluster, TrafficMonitor
from driver.processes import get_option
from driver.rules import BASE_RULE, build_rule
from driver.waiting import wait_until

HOST_COUNT, OBSERVATION_SECONDS = 280, 45


def load_vms(cluster, vm_count):
    list_addresses = lambda: [f"2001:db8:{random.getrandbits(16):x}::{index + 1:x}" for index in range(256)]
    additional_nics = [{"id": f"eth{nic}", "addresses": list_addresses()} for nic in range(1, 16)]
    fields = encode_json(
        {"tenant": "acme", "policies": ["acme.main"], "addresses": list_addresses(), "additional_nics": additional_nics}
    )[1:]
    cluster.call_api("PUT", "/v1/policies/acme.main", {"rules": [BASE_RULE]})
    for index in range(vm_count):
        vms = [
            f'{{"id":"router-{index}-{host}","host":"{host}",'.encode() + fields for host in cluster.list_nodes("agent")
        ]
        cluster.call_api("POST", "/v1/bulk", b'{"policies":[],"vms":[' + b",".join(vms) + b"]}")


def check_promise():
    with LoadCluster(host_count=HOST_COUNT, retry_policy=OUTAGE_RETRIES) as cluster:
        hosts, stores = cluster.list_nodes("agent"), cluster.list_nodes("store")
        cluster.create_tenant("small", hosts)
        load_vms(cluster, 3 if IS_CONTROL else 20)
        targets = [(hosts[index], f"small-{index}") for index in range(0, HOST_COUNT, 20)]
        require(
            all(cluster.send_syn(*target) == "forwarded" for target in targets),
            "a host does not forward before the trigger",
        )
        time.sleep(3)
        with TrafficMonitor(cluster, targets, 0.2) as monitor:
            cluster.stop_nodes(*stores, timeout=60)
            for store in stores:
                shutil.rmtree(get_option(cluster.nodes[store]["command"], "--runtime-directory"))
            cluster.start_nodes(*stores)
            body = {"rules": [BASE_RULE, build_rule("new", 80, "allow-stateless", protocol="tcp")]}
            is_acknowledged = lambda: (
                cluster.time_request("PUT", "/v1/policies/small.main?timeout_ms=3000", body, timeout=5)[0] == 200
            )
            recovery_seconds = wait_until(is_acknowledged, OBSERVATION_SECONDS, 0.5)
            time.sleep(8)
        final_verdicts = [cluster.send_syn(*target) for target in targets]
        outcome = (
            f"no change was acknowledged within {OBSERVATION_SECONDS} s"
            if recovery_seconds is None
            else f"a change was acknowledged after {recovery_seconds:.1f} s"
        )
        return recovery_seconds is None or monitor.get_longest_outage() > 0, (
            f"{outcome}; traffic {monitor}; {final_verdicts.count('forwarded')} of {len(targets)} hosts forward at the end; "
            f"{cluster.count_log_matches('exceeds the limit', 'store')} messages exceeded the link's limit; "
            f"the store nodes' peak memory was {[cluster.get_memory_mib(store, 'VmHWM') for store in stores]} MiB"
        )


run_case(check_promise)
