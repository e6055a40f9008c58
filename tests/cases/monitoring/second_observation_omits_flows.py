"""When a VM returns to observe mode, the connections that the mode lets pass again get no `would_drop` record.

Trigger: a TCP connection without a rule opens in observe mode. `--mode enforce` cuts it, and the operator returns to
`--mode observe`, which restores it.
Expected (docs/flow-logs.md, What is logged): observe mode "always" logs the flows that only the mode lets pass, and a tracked
connection whose verdict has changed has an `existing` record.
Got: no record, although the connection is forwarded. The log of the second observation is empty, and `enforce` cuts it again.
`--rule` removes and restores an `allow` rule with `log` in place of the mode.
`--control` gives the VM another rule with `log`, which matches no packet, so that the VM logs throughout.
"""

import sys

from driver.addresses import VM_ADDRESS, VM_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import INGRESS
from driver.inspection import FlowLogReader, build_segment, open_connection
from driver.rules import build_rule

HAS_RULE = "--rule" in sys.argv
BASE_RULES = [build_rule("unused", 9, log=True)] if IS_CONTROL else []
EXPECTED_VERDICT = "allow" if HAS_RULE else "would_drop"


def set_permission(cluster, is_permitted):
    if HAS_RULE:
        rules = BASE_RULES + [build_rule("ssh", 22, protocol="tcp", log=True)] * is_permitted
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": rules})
    else:
        cluster.call_api("PATCH", "/v1/vms/web", {"mode": "observe" if is_permitted else "enforce"})


def check_promise():
    log = FlowLogReader()
    with DevCluster(log.argument, host_count=1, relay_count=0) as cluster:
        send_segment = lambda: cluster.get_verdict("host-0", "web", *build_segment(INGRESS, 22, 40000))
        cluster.create_vm("web", "host-0", BASE_RULES, mac=VM_MAC, addresses=[VM_ADDRESS])
        set_permission(cluster, True)
        open_connection(cluster, "host-0", "web", 22, 40000)
        verdicts = [record["verdict"] for record in log.read_new_records()]
        require(verdicts == [EXPECTED_VERDICT], f"the new connection has the records {verdicts}")
        set_permission(cluster, False)
        require(send_segment() == "connection_revoked", "the revocation did not cut the connection")
        log.read_new_records()
        set_permission(cluster, True)
        require(send_segment() == "forwarded", "the connection was not restored")
        verdicts = [record["verdict"] for record in log.read_new_records()]
        return EXPECTED_VERDICT not in verdicts, f"the restored connection is forwarded, and has the records {verdicts}"


run_case(check_promise)
