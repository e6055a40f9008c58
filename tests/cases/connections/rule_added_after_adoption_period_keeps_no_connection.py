#!/usr/bin/env python3
"""A missing rule that is added in observe mode after the adoption period does not keep its connection.

Trigger: a running guest has a busy outbound connection without a rule. It is plugged in observe mode. The operator lets the period pass
(3 s here), adds the rule that the `would_drop` records show to be missing, and sets the mode to `enforce`.
Expected (docs/adoption.md, steps 4 and 5): "A rule that is added in observe mode also keeps the connections that exist", and `enforce` cuts
only the reported flows that still lack a rule. Neither step says that the rule must be added within the period.
Got: the connection has no entry and can no longer get one, so the server's segments are dropped as `no_matching_rule`.
--control: the rule is added within the period.
"""

import time

from driver.adoption import DATABASE_RULE, is_connection_working, plug_running_guest, read_adoption
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import BusyMachineError, require
from driver.waiting import poll_condition


def check_case():
    with DevCluster(host_count=1) as cluster:
        pair = plug_running_guest(cluster, [], "3s")

        def use_connection():
            require(is_connection_working(*pair), "the connection does not work in observe mode")
            time.sleep(0.1)

        def add_rule():
            cluster.call_api("PATCH", "/v1/policies/acme.guest", {"add": [DATABASE_RULE]})
            use_connection()

        def has_period_ended():
            use_connection()
            return read_adoption(cluster)["remaining_ms"] == 0

        if IS_CONTROL:
            add_rule()
        if has_period_ended():
            raise BusyMachineError("the period ended before the connection's first segment")
        require(poll_condition(has_period_ended), "the period does not end")
        if not IS_CONTROL:
            add_rule()
        cluster.call_api("PATCH", "/v1/vms/guest", {"mode": "enforce"})
        is_working = is_connection_working(*pair)
        return (
            not is_working,
            f"the connection {'works' if is_working else 'is cut'}; adoption: {read_adoption(cluster)}",
        )


run_case(check_case, has_bridge=True)
