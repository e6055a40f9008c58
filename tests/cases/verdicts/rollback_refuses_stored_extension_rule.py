"""`policy rollback` cannot restore a version that release 0.1 stored with an IPv6 extension header protocol.

Trigger: under the previous release, a policy holds a rule for protocol 51 (AH) from an IPv6 prefix. After the upgrade, a mistaken
`policy apply` replaces the policy, and its author runs `policy rollback`.
Expected (docs/rules.md): "A stored policy that holds such a rule can still be read, patched and rolled back".
Got: the command sends the old rules as a new PUT or PATCH, which is refused, so none of the version's rules is restored.
--control: the stored rule has protocol 50 (ESP).
Needs $EPOCHWALL_RELEASED_BINARY.
"""

import os
import signal

from driver.case import IS_CONTROL, run_case
from driver.rule_cluster import RuleCluster
from driver.rules import build_rule


def check_rollback(cluster, current_binary):
    """Returns whether the rollback restored the stored rules."""
    ipsec_rule = {
        "id": "ipsec",
        "priority": 10,
        "direction": "ingress",
        "action": "allow",
        "source": "2001:db8::/32",
        "protocol": 50 if IS_CONTROL else 51,
    }
    cluster.call_api("PUT", "/v1/policies/acme.vpn", {"rules": [ipsec_rule, build_rule("ike", 500)]})
    cluster.stop_nodes(*cluster.stores, signal_number=signal.SIGTERM)
    cluster.binary = current_binary
    cluster.start_nodes(*cluster.stores)
    cluster.wait_until_ready(timeout=40)
    cluster.run_client("policy", "apply", "acme.vpn", cluster.write_file("empty.json", []))
    result = cluster.run_client("policy", "rollback", "acme.vpn", check=False)
    print(f"exit code {result.returncode}\n{result.stdout}{result.stderr}")
    return {rule["id"] for rule in cluster.call_api("GET", "/v1/policies/acme.vpn")["rules"]} == {"ipsec", "ike"}


def check_case():
    cluster = RuleCluster(host_count=0)
    current_binary, cluster.binary = cluster.binary, os.path.abspath(os.environ["EPOCHWALL_RELEASED_BINARY"])
    with cluster:
        is_restored = check_rollback(cluster, current_binary)
    return [] if is_restored else ["policy rollback did not restore the stored version"]


run_case(check_case)
