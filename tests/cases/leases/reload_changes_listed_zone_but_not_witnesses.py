#!/usr/bin/env python3
"""A reload with another `--zone` succeeds and changes the host's listed zone, but the session stays bound to the old zone's witnesses.

Trigger: host-1 stands in zone b, and was started with `--zone a` by mistake. The operator corrects the setting and reloads the agent.
`host get` then shows zone b. Later, zone b is cut off.
Expected (docs/zones.md, Survival): the host reaches its zone's witnesses, so it drops no permitted traffic. docs/hypervisor.md, Restarts,
does not list `--zone` among the settings that a reload cannot change. A refused reload is correct too.
Got: the host drops all traffic after one lease, for as long as the zone is cut off. No status or log shows the zone of the session.
--control: the agent is stopped and started instead.
"""

import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until
from driver.zone_cluster import ZoneWitnessCluster

HOST, ISOLATION_SECONDS = "host-1", 12


def check_survival():
    cluster = ZoneWitnessCluster(hosts_per_zone=2)
    cluster.zone_overrides[HOST] = "a"
    with cluster:
        cluster.create_vm("vm", HOST, [ALLOW_RULE])
        del cluster.zone_overrides[HOST]
        predecessor = cluster.processes[HOST]
        if IS_CONTROL:
            cluster.stop_nodes(HOST, signal_number=signal.SIGTERM)
        cluster.start_nodes(HOST, flags=["--take-over"])
        require(
            wait_until(lambda: predecessor.poll() is not None or not cluster.is_running(HOST), 20) is not None,
            "the takeover neither succeeded nor failed within 20 s",
        )
        if predecessor.poll() is None:
            cluster.processes[HOST] = predecessor
            return False, "the reload was refused"
        if wait_until(lambda: cluster.get_host(HOST)["zone"] == "b", 10) is None:
            return False, f"{HOST} is still listed in the zone of its session"
        require(
            wait_until(lambda: cluster.is_forwarded(HOST, "vm", ALLOWED_PORT), 10) is not None, "the gate is closed"
        )
        time.sleep(cluster.lease)
        cluster.isolate_zones("b")
        dropped_seconds = cluster.measure_drops(HOST, "vm", ISOLATION_SECONDS)
        return dropped_seconds > 0, (
            f"{HOST} is listed in zone b, and dropped permitted packets for {dropped_seconds:.1f} s "
            f"of that zone's {ISOLATION_SECONDS} s of isolation"
        )


run_case(check_survival)
