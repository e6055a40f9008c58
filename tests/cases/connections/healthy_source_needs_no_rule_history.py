#!/usr/bin/env python3
"""A migration from a healthy source drops no new UDP flow, whatever rule versions its target has missed.

Trigger: a VM admits all UDP from 10.0.0.0/8, and may send anywhere. While a UDP rule is added and removed without a pause, the VM
migrates six times, with and without a local release. Each staged target is in turn restarted, reloaded or paused.
Expected (P6): from the first packet that the target's gate judges, it forwards queries from low and from ephemeral ports.
--control: the targets have no fault. --many-sets: the policy names 70 sets, so the target merges changes into one version.
"""

import collections
import itertools
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import VERDICT_NAMES
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

SET_COUNT = 70 if "--many-sets" in sys.argv else 0


def edit_rules(cluster, stop_event):
    for patch in itertools.cycle([{"add": [build_rule("service", "0-65535")]}, {"remove": ["service"]}]):
        if stop_event.wait(0.02):
            return
        status, reply = cluster.send_request("PATCH", "/v1/policies/acme.vm?wait=false", patch)
        require(status in (200, 202), f"an edit got {status}: {reply}")


def disturb_target(cluster, target, fault):
    if fault == "restart":
        cluster.stop_nodes(target, signal_number=signal.SIGTERM)
        time.sleep(0.3)
        cluster.start_nodes(target)
        cluster.wait_until_ready(timeout=40)
    elif fault == "reload":
        cluster.run_command("local", "restart", "--data-directory", cluster.get_data_directory(target))
    else:
        cluster.signal_nodes(signal.SIGSTOP, target)
        time.sleep(0.3)
        cluster.signal_nodes(signal.SIGCONT, target)


def check_case():
    with Cluster(relay_count=0) as cluster, ThreadPoolExecutor() as executor:
        rules = [{**build_rule("internal", "0-65535"), "source": "10.0.0.0/8"}, EGRESS_RULE]
        for index in range(SET_COUNT):
            cluster.call_api("PUT", f"/v1/address-sets/acme.s{index}", {"addresses": [f"198.18.0.{index}"]})
            rules.append({**build_rule(f"set-{index}", 7000), "source_set": f"acme.s{index}"})
        cluster.create_vm("vm", "host-0", rules)
        stop_event, verdicts, remote_ports = threading.Event(), collections.Counter(), itertools.count()

        def send_queries(host):
            """Sends new flows from before the cutover until the gate has judged 200."""
            vm_ports, judged_count = itertools.cycle([123, 5000, 40000]), 0
            while judged_count < 200 and not stop_event.is_set():
                remote_port = 1024 + next(remote_ports) % 60000
                verdict = VERDICT_NAMES[cluster.send_probe(host, "vm", next(vm_ports), EGRESS, remote_port)[0]]
                if verdict != "gate_closed":
                    verdicts[verdict] += 1
                    judged_count += 1

        def release_vm(source, epoch):
            body = {"epoch": epoch}
            delay = wait_until(lambda: cluster.call_agent(source, "POST", "/v1/vms/vm/release", body) == 200, 20)
            require(delay is not None, "the release failed")

        edits = executor.submit(edit_rules, cluster, stop_event)
        try:
            for index, fault in enumerate(["restart", "reload", "pause"] * 2):
                source, target = f"host-{index % 2}", f"host-{1 - index % 2}"
                epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": target})["epoch"]
                if not IS_CONTROL:
                    disturb_target(cluster, target, fault)
                queries = executor.submit(send_queries, target)
                if index >= 3:
                    release_vm(source, epoch)
                cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
                queries.result(20)
        finally:
            stop_event.set()
        edits.result()
        return set(verdicts) != {"forwarded"}, f"the verdicts on the queries are {dict(verdicts)}"


run_case(check_case)
