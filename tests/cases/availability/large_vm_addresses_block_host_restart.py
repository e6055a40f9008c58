#!/usr/bin/env python3
"""A host whose VMs have too many addresses never gets its state again, and the leader's memory grows by gigabytes (Recovery, Progress, docs/hypervisor.md).

Trigger: 1,400 VMs with 16 NICs of 256 IPv6 addresses are placed on one host; the API accepts them, and the host enforces
them. Its agent is then restarted with SIGTERM.
Expected: the API refuses the VMs, or the host forwards again. Other hosts' changes take milliseconds.
Got: the host's state exceeds the link's 96 MiB, so the host never gets a session. The leader builds the state again and
again, which closes its links to the relays, stalls all writes, and takes gigabytes.
Control: 100 such VMs.
"""

import random
import signal

from driver.api import encode_json
from driver.case import IS_CONTROL, run_case
from driver.load import OUTAGE_RETRIES, LoadCluster
from driver.rules import BASE_RULE, build_rule
from driver.waiting import wait_until

OBSERVATION_SECONDS, LOAD_VM_COUNT = 30, 100


def build_load_template():
    """Returns the body of a bulk load in which `PREFIX` starts each VM id."""
    list_addresses = lambda: [
        f"2001:db8:{random.getrandbits(16):x}:{random.getrandbits(16):x}::{index + 1:x}" for index in range(256)
    ]
    additional_nics = [{"id": f"eth{nic}", "addresses": list_addresses()} for nic in range(1, 16)]
    specification = {
        "tenant": "acme",
        "policies": ["acme.main"],
        "host": "host-0",
        "addresses": list_addresses(),
        "additional_nics": additional_nics,
    }
    return encode_json(
        {"policies": [], "vms": [{"id": f"PREFIX-{index}", **specification} for index in range(LOAD_VM_COUNT)]}
    )


def check_promise():
    with LoadCluster(retry_policy=OUTAGE_RETRIES) as cluster:
        cluster.create_tenant("neighbor", ["host-0"])
        cluster.create_tenant("distant", ["host-1"])
        cluster.call_api("PUT", "/v1/policies/acme.main", {"rules": [BASE_RULE]})
        template = build_load_template()
        for index in range(1 if IS_CONTROL else 14):
            status, _, reply = cluster.time_request(
                "POST", "/v1/bulk", template.replace(b"PREFIX", b"router-%d" % index)
            )
            if status != 200:
                return not 400 <= status < 500, f"load {index} returned {status}: {reply[:200]}"
        initial_memory = cluster.get_memory_mib(cluster.leader)
        cluster.stop_nodes("host-0", signal_number=signal.SIGTERM, timeout=60)
        cluster.start_nodes("host-0")
        recovery_seconds = wait_until(
            lambda: cluster.send_syn("host-0", "neighbor-0") == "forwarded", OBSERVATION_SECONDS
        )
        status, seconds, _ = cluster.time_request(
            "PUT",
            "/v1/policies/distant.main",
            {"rules": [build_rule("new", 80, "allow-stateless", protocol="tcp")]},
            timeout=20,
        )
        outcome = (
            f"did not forward within {OBSERVATION_SECONDS} s"
            if recovery_seconds is None
            else f"forwarded after {recovery_seconds:.1f} s"
        )
        return recovery_seconds is None or seconds > 3, (
            f"the host {outcome}; another host's change then returned {status} after {seconds} s; "
            f"the leader went from {initial_memory} to a peak of {cluster.get_memory_mib(cluster.leader, 'VmHWM')} MiB"
        )


run_case(check_promise)
