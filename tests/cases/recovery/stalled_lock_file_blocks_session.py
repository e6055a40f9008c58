#!/usr/bin/env python3
"""An agent whose disk stalls opens no new session, because its event thread waits for the write of `agent.lock`.

Trigger: the host is cut off until its lease has ended, and `host fence` then ends its session. Each `pwrite64` of `agent.lock` takes 20 s from
before it is connected again.
Expected (Recovery): the host forwards again within seconds. The file only spares a later agent the wait for one lease.
Got: the agent handles no event, and drops all traffic, until the write returns.
--control: the disk is fast. Needs strace.
"""

import signal
import subprocess
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until

WRITE_DELAY_SECONDS, RECOVERY_TIMEOUT = 20, 10


def check_recovery():
    with Cluster(relay_count=2, witness_count=3, lease_ms=1000, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        lock_path = cluster.get_data_directory("host-0") / "agent.lock"
        old_secrets = lock_path.read_bytes()
        fence = {"session": cluster.get_host("host-0")["session"]}
        injection = [] if IS_CONTROL else ["-e", f"inject=pwrite64:delay_exit={WRITE_DELAY_SECONDS}s"]
        target = ["-f", "-p", str(cluster.processes["host-0"].pid), "-P", lock_path]
        tracer = subprocess.Popen(["strace", "-qq", "-o", "/dev/null", *target, "-e", "trace=pwrite64", *injection])
        try:
            time.sleep(1)
            cluster.isolate_nodes("host-0")
            time.sleep(3 * cluster.lease)
            if wait_until(lambda: cluster.send_request("POST", "/v1/hosts/host-0/fence", fence)[0] == 200, 20) is None:
                raise RuntimeError("the fence of host-0 was refused for 20 s")
            cluster.block_links([])
            if wait_until(lambda: lock_path.read_bytes() != old_secrets, 30) is None:
                raise RuntimeError("host-0 wrote no new secret within 30 s")
            elapsed = wait_until(lambda: cluster.is_forwarded("host-0", "vm", ALLOWED_PORT), RECOVERY_TIMEOUT)
        finally:
            tracer.send_signal(signal.SIGKILL)
            tracer.wait()
        outcome = f"not within {RECOVERY_TIMEOUT} s" if elapsed is None else f"after {elapsed:.1f} s"
        return elapsed is None, f"host-0 forwarded again {outcome}"


run_case(check_recovery)
