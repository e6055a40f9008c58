"""A short step of the leader's wall clock deletes the audit records of every tenant for good.

Trigger: the leader's wall clock is 366 days ahead for a few seconds, in which another tenant's policy is written 30 times.
With --control the clock does not step.
Expected (docs/audit.md, Retention; docs/promises.md: "wall clocks may step"): a record is dropped after 365 days, or by a later
record of the same trail. So the records of acme, which are seconds old, remain.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.rules import build_rule
from driver.stepped_clock_cluster import SteppedClockCluster

RECORD_COUNT = 20


def check_trail():
    with SteppedClockCluster(relay_count=1, host_count=1) as cluster:
        leader = cluster.find_leader()

        def write_policy(policy, write_count):
            for port in range(1, write_count + 1):
                cluster.call_api("PUT", f"/v1/policies/{policy}", {"rules": [build_rule("rule", port)]}, leader)

        def count_records():
            return len(cluster.call_api("GET", "/v1/audit?tenant=acme")["items"])

        write_policy("acme.web", RECORD_COUNT)
        require(count_records() == RECORD_COUNT, f"acme has {count_records()} records before the step")
        cluster.set_clock_offset(0 if IS_CONTROL else 366, leader)
        time.sleep(2)
        write_policy("globex.web", 30)
        cluster.set_clock_offset(0, leader)
        time.sleep(2)
        record_count = count_records()
        return record_count < RECORD_COUNT, f"{record_count} of the {RECORD_COUNT} records of acme remain"


run_case(check_trail)
