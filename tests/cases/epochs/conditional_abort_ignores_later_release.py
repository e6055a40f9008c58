#!/usr/bin/env python3
"""An abort with `unless_released` is committed a second after the source has released the VM, and closes the target's open gate.

Trigger: the leader cannot reach the target's agent, which still has its relays, its witnesses and the source. An abort with
    `unless_released` is sent, and the hypervisor releases the VM one second later.
Expected (docs/api.md, Operations): the abort "is 409 `source-released` unless the source answers that it still forwards". So the
    release or the abort is refused. Release 0.4 refuses the release.
--control: the leader reaches the target.
"""

import concurrent.futures
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until


def check_case():
    with Cluster(relay_count=2, witness_count=3) as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        time.sleep(3)
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        if not IS_CONTROL:
            cluster.block_both_directions([cluster.find_leader()], ["host-1"])
        body = {"epoch": epoch, "unless_released": True}
        abort = pool.submit(cluster.send_timed_request, "POST", "/v1/vms/vm/migration/abort", body)
        time.sleep(1)
        release_status = cluster.call_agent("host-0", "POST", "/v1/vms/vm/release", {"epoch": epoch})
        was_target_open = wait_until(lambda: cluster.is_forwarded("host-1", "vm", ALLOWED_PORT), 0.5) is not None
        status, _, seconds = abort.result()
        summary = (
            f"the release got {release_status}, the target forwarded: {was_target_open}; the abort got {status} after "
            f"{seconds:.2f} s, and the target forwards: {cluster.is_forwarded('host-1', 'vm', ALLOWED_PORT)}"
        )
        return was_target_open and status == 200, summary


run_case(check_case)
