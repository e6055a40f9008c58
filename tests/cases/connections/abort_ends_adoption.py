#!/usr/bin/env python3
"""An aborted migration ends the adoption of a VM that never left its host, and `enforce` then cuts a permitted connection.

Trigger: a running guest has an idle outbound connection that its rules allow. It is plugged in observe mode with a period of 10 minutes.
A migration is staged and aborted, without a release. The guest then uses the connection, and the mode becomes `enforce`.
Expected (docs/adoption.md): the period ends early only at a restart or reload, a detachment, a migration of the VM, or an eviction. So the
connection is adopted, and `enforce` cuts no active flow that has a rule.
Got: the abort's new epoch ends the period. The server's segments are dropped as `no_matching_rule`.
--control: no migration is staged.
"""

from driver.adoption import DATABASE_RULE, is_connection_working, plug_running_guest, read_adoption
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require


def check_case():
    with DevCluster() as cluster:
        pair = plug_running_guest(cluster, [DATABASE_RULE], "10m")
        if not IS_CONTROL:
            epoch = cluster.call_api("POST", "/v1/vms/guest/migration", {"target": "host-1"})["epoch"]
            cluster.call_api("POST", "/v1/vms/guest/migration/abort", {"epoch": epoch})
        require(is_connection_working(*pair), "the connection does not work in observe mode")
        cluster.call_api("PATCH", "/v1/vms/guest", {"mode": "enforce"})
        is_working = is_connection_working(*pair)
        return (
            not is_working,
            f"the connection {'works' if is_working else 'is cut'}; adoption: {read_adoption(cluster)}",
        )


run_case(check_case, has_bridge=True)
