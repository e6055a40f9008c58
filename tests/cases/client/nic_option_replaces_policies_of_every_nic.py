"""`vm update --nic mgmt ... --policies P` replaces the policies of every NIC.

Expected: a refusal, or no change of the primary NIC's verdicts.
--control: the command has no --policies.
"""

import json

from driver.case import IS_CONTROL
from driver.rule_cluster import run_rule_case
from driver.rules import build_rule


def list_verdicts(cluster):
    packet = "vm explain web-1 --source 203.0.113.9 --destination 10.0.0.5 --json --destination-port".split()
    return [json.loads(cluster.run_client(*packet, port).stdout)["verdict"] for port in ("22", "443")]


def list_failures(cluster):
    for policy, port in (("acme.web", 443), ("acme.mgmt", 22)):
        cluster.call_api("PUT", f"/v1/policies/{policy}", {"rules": [build_rule("service", port, protocol="tcp")]})
    cluster.place_vm("web-1", ["acme.web"])
    if (verdicts := list_verdicts(cluster)) != ["drop", "forward"]:
        raise RuntimeError(f"the initial verdicts for ports 22 and 443 are {verdicts}")
    update = "vm update web-1 --nic mgmt --mac 52:54:00:00:01:05 --addresses 10.1.0.5".split()
    cluster.run_client(*update, *([] if IS_CONTROL else ["--policies", "acme.mgmt"]), check=IS_CONTROL)
    verdicts = list_verdicts(cluster)
    return [f"the primary NIC's verdicts for ports 22 and 443 are now {verdicts}"] * (verdicts != ["drop", "forward"])


run_rule_case(list_failures)
