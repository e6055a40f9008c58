#!/usr/bin/env python3
"""After a restore, the repeat of a successful cutover is answered with 409 `superseded`.

Trigger: a cutover with an idempotency key returns 200. The store starts a new history from its voters' data directories,
which loses no write. The cutover is repeated with its key.
Expected (docs/api.md): 200, or 409 `outcome-unknown`. `superseded` means that the epoch was revoked before its host was ready.
Got: 409 `superseded`, although the target had opened its gate and still forwards the VM.
--control: the store nodes restart instead.
"""

import shutil

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import wait_until


def find_violation():
    with Cluster(relay_count=0, lease_ms=2000, has_runtime_directories=True) as cluster:
        cluster.create_vm("vm", "host-0", [build_rule("r", 80)])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        request, headers = ("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch}), {"Idempotency-Key": "cutover"}
        status, reply = cluster.send_request(*request, headers=headers)
        if status != 200:
            raise RuntimeError(f"the cutover returned {status}: {reply}")
        cluster.stop_nodes(*cluster.stores)
        if not IS_CONTROL:
            flags = ["--confirm-stopped"]
            for store in cluster.stores:
                shutil.move(cluster.get_data_directory(store), cluster.directory / f"old-{store}")
                flags += ["--from-data-directory", cluster.directory / f"old-{store}"]
            cluster.initialize_store(*flags, "--resume-with-old-rules")
        cluster.start_nodes(*cluster.stores)
        cluster.wait_until_ready(timeout=60, attests_restore=False)
        if wait_until(lambda: cluster.is_forwarded("host-1", "vm", 80), 20) is None:
            raise RuntimeError("host-1 does not forward the VM")
        # Replaces the driver's connection to the stopped process.
        cluster.call_api("GET", "/v1/vms/vm")
        status, reply = cluster.send_request(*request, headers=headers)
        if reply.get("type", "").endswith(":superseded"):
            return [f"the repeat of a successful cutover returned {status} while the target forwards: {reply}"]
        if status != 200 and not reply.get("type", "").endswith(":outcome-unknown"):
            raise RuntimeError(f"the repeat returned {status}: {reply}")
    return []


if __name__ == "__main__":
    run_case(find_violation)
