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
import sys
import traceback

import fault_driver
import rules_driver as driver


def check_rollback(cluster, current_binary):
    """Returns whether the rollback restored the stored rules."""
    ipsec_rule = {
        "id": "ipsec",
        "priority": 10,
        "direction": "ingress",
        "action": "allow",
        "source": "2001:db8::/32",
        "protocol": 50 if driver.IS_CONTROL else 51,
    }
    cluster.call_api("PUT", "/v1/policies/acme.vpn", {"rules": [ipsec_rule, fault_driver.build_rule("ike", 500)]})
    cluster.stop_nodes(*cluster.stores, signal_number=signal.SIGTERM)
    cluster.binary = current_binary
    cluster.start_nodes(*cluster.stores)
    cluster.wait_until_ready()
    cluster.run_client("policy", "apply", "acme.vpn", cluster.write_file("empty.json", []))
    result = cluster.run_client("policy", "rollback", "acme.vpn", check=False)
    print(f"exit code {result.returncode}\n{result.stdout}{result.stderr}")
    return {rule["id"] for rule in cluster.call_api("GET", "/v1/policies/acme.vpn")["rules"]} == {"ipsec", "ike"}


def main():
    fault_driver.enter_namespaces()
    try:
        cluster = driver.Cluster(host_count=0)
        current_binary, cluster.binary = cluster.binary, os.path.abspath(os.environ["EPOCHWALL_RELEASED_BINARY"])
        with cluster:
            is_restored = check_rollback(cluster, current_binary)
    except Exception:
        traceback.print_exc()
        print("RESULT: harness error")
        return 2
    print("RESULT: ok" if is_restored else "RESULT: BUG: policy rollback did not restore the stored version")
    return int(not is_restored)


sys.exit(main())
