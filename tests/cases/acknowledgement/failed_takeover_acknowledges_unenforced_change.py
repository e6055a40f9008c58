#!/usr/bin/env python3
"""False `200 enforced`: the successor of a failed takeover claims a revision that the running agent does not enforce.

Trigger: a migration from host-0 to host-1 is staged. The hosts' packets to the relays and store nodes are dropped, so
both receive a change that attaches a deny policy, and neither can fetch its rules. A takeover starts on host-1, and its
new process is paused until the running agent gives up. Meanwhile the hypervisor cuts over with `local release`.
Expected: after the change returns 200 `enforced`, host-1 forwards nothing under the older version (P1, P2).
Got: the new process claims the change at the witnesses before its commit point, and exits. The leader acknowledges the
change on that claim, while the running agent forwards the denied port under the older version.
--control kills the paused process instead of resuming it.
"""

import concurrent.futures
import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.probes import FORWARDED
from driver.rules import ALLOW_RULE, ALLOWED_PORT, build_rule
from driver.waiting import read_clock, wait_until

OBSERVATION_SECONDS = 8


def fail_takeover_on_target():
    with (
        Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        cluster.call_api("PUT", "/v1/policies/acme.deny", {"rules": [build_rule("deny", ALLOWED_PORT, "deny")]})
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        # Starts just after a renewal of host-1, so that the timing of the run does not depend on its renewal schedule.
        wait_until(lambda: cluster.get_agent_status("host-1").get("lease_remaining_ms", 0) > 4500, 15, 0.005)
        cluster.block_links([(host, node) for host in cluster.hosts for node in cluster.relays + cluster.stores])

        def attach_deny_policy():
            return *cluster.send_request("PATCH", "/v1/vms/vm", {"policies": ["acme.deny"]}), read_clock()

        change = executor.submit(attach_deny_policy)
        time.sleep(0.1)
        # Pausing the running agent for 0.2 s only ensures that the new process is paused just after its request.
        predecessor = cluster.processes["host-1"]
        predecessor.send_signal(signal.SIGSTOP)
        cluster.start_nodes("host-1", flags=["--take-over"])
        successor, cluster.processes["host-1"] = cluster.processes["host-1"], predecessor
        time.sleep(0.2)
        successor.send_signal(signal.SIGSTOP)
        predecessor.send_signal(signal.SIGCONT)
        time.sleep(0.1)
        release_status = cluster.call_agent("host-0", "POST", "/v1/vms/vm/release", {"epoch": epoch})
        if release_status != 200:
            raise RuntimeError(f"the release of epoch {epoch} returned {release_status}")
        wait_until(lambda: "the takeover failed" in cluster.read_log("host-1"), 5, 0.005)
        successor.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
        samples, deadline = [], read_clock() + OBSERVATION_SECONDS
        while read_clock() < deadline:
            # Each probe is a new connection.
            remote_port = 20000 + len(samples)
            samples.append((read_clock(), *cluster.send_probe("host-1", "vm", ALLOWED_PORT, remote_port=remote_port)))
            time.sleep(0.005)
        successor.kill()
        successor.wait()
        cluster.block_links([])
        status, reply, acknowledged_at = change.result()
        if status != 200:
            raise RuntimeError(f"the change returned {status}: {reply}")
        stale_samples = [sample for sample in samples if sample[0] > acknowledged_at and sample[1] == FORWARDED]
        if not stale_samples:
            return False, f"host-1 forwarded nothing after revision {reply['revision']} was acknowledged"
        sent_at, _, _, version = stale_samples[-1]
        return True, (
            f"host-1 forwarded {len(stale_samples)} denied connections under version {version}, until "
            f"{sent_at - acknowledged_at:.2f} s after revision {reply['revision']} returned 200 {reply['state']}"
        )


run_case(fail_takeover_on_target)
