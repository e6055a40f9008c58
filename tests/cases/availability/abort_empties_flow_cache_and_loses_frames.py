#!/usr/bin/env python3
"""Aborting a staged migration empties the source's flow cache, and the port loses permitted frames.

Trigger: a guest sends on 20,000 permitted UDP flows, faster than one worker forwards, and the flow cache forwards all of it. A migration
is staged and then aborted, without a release: the guest never pauses, the gate never closes, and no rule changes. The worker has a CPU
to itself, as in scripts/check_flow_cache_loss.py.
Expected (docs/architecture.md, A live migration): an abort gives the source a new epoch without a gap, so the port loses no frame.
Got: the new epoch frees every slot. All flows go to the worker at once, and its socket overflows.
--control: the migration is staged once, and stays staged.
"""

import os
import time

from driver.case import IS_CONTROL, run_case
from driver.environment import get_binary
from driver.errors import BusyMachineError, require
from testbed.cluster import Cluster, create_rule
from testbed.frame_flood import SENT_COUNT, Flow, FrameFlood, Template
from testbed.namespaces import open_testbed

VM, MAC, ADDRESS = "vm", "52:54:00:00:00:01", "10.0.0.1"
FLOW_COUNT, REPEAT_COUNT = 20_000, 10


def check_case():
    *flood_cpus, worker_cpu = sorted(os.sched_getaffinity(0))[-4:]
    require(len(flood_cpus) == 3, "the case needs four CPUs")
    with open_testbed() as testbed:
        cluster, flood = Cluster(testbed, get_binary()), FrameFlood(testbed)
        source = cluster.add_host("env", "EPOCHWALL_WORKERS=1", f"EPOCHWALL_WORKER_CPUS={worker_cpu}")
        target = cluster.add_host()
        cluster.create_vm(VM, source, [create_rule("udp", "egress", "udp")], MAC, [ADDRESS])
        flood.add_port(source, VM)
        for index in range(FLOW_COUNT):
            flow = Flow(VM, "steady", MAC, (ADDRESS, "10.1.0.1"), (10000 + index, 5000))
            flood.templates.append(Template(flow, source.id, True, None))
        os.sched_setaffinity(0, flood_cpus)
        flood.start_flood(len(flood_cpus))
        indexes = flood.select_templates(lambda _: True)
        time.sleep(2)

        def read_counts():
            port = source.run_local_command("port", "list")[0]
            require(port["flow_cache"]["is_used"], f"the port has no flow cache: {port['flow_cache']['reason']}")
            return time.monotonic(), sum(flood.read_field(SENT_COUNT, indexes)), port["receive_errors"]

        def count_lost_frames(action):
            initial_count = read_counts()[2]
            result = action()
            time.sleep(0.3)
            return read_counts()[2] - initial_count, result

        def stage_migration():
            return cluster.call_api("POST", f"vms/{VM}/migration", {"target": target.id})["epoch"]

        (start_time, initial_sent_count, _), staging_losses, abort_losses, epoch = read_counts(), [], [], None
        for _ in range(REPEAT_COUNT):
            lost_count, epoch = count_lost_frames(lambda epoch=epoch: epoch or stage_migration())
            staging_losses.append(lost_count)
            if not IS_CONTROL:
                body, epoch = {"epoch": epoch}, None
                abort_losses.append(
                    count_lost_frames(lambda body=body: cluster.call_api("POST", f"vms/{VM}/migration/abort", body))[0]
                )
        end_time, sent_count, _ = read_counts()
        rate = (sent_count - initial_sent_count) / (end_time - start_time)
        summary = f"at {rate:.0f} frames/s, the stagings lost {staging_losses} frames, and the aborts {abort_losses}"
        if any(staging_losses):
            raise BusyMachineError(summary)
        return any(abort_losses), summary


run_case(check_case, has_bridge=True)
