"""After one graceful restart of a migration's source, a VM with a 300-rule policy loses DNS and NTP on a healthy host.

Trigger: the source's agent stops while the VM is staged, the migration is cut over, and that agent starts again. The tenant attaches a
    policy with one TCP rule, and the VM migrates once more between healthy hosts (--reload: its agent is reloaded instead).
    No rule admits UDP on all ports, and no agent misses a change.
Expected (docs/promises.md, P6): every permitted new flow is forwarded.
Got: `connection_revoked` for the guest's DNS queries and NTP, until 180 s after the source's stop.
--control: the source's agent is not restarted. --small-policy: the policy has 30 rules, so the table saves it whole.
"""

import signal
import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, UDP
from driver.probes import send_packet
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until


def migrate_vm(cluster, target, stopped_host=None):
    epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": target})["epoch"]
    if stopped_host:
        cluster.stop_nodes(stopped_host, signal_number=signal.SIGTERM)
    cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
    if stopped_host:
        cluster.start_nodes(stopped_host)
    cluster.wait_until_ready(timeout=60)


def find_violation():
    with Cluster(relay_count=2, host_count=3, witness_count=3, has_runtime_directories=True) as cluster:
        rule_count = 30 if "--small-policy" in sys.argv else 300
        rules = [{**build_rule(f"r{index}", 8000 + index), "protocol": "tcp"} for index in range(rule_count)]
        rules += [{**build_rule(f"udp{port}", port), "source": "192.0.2.1"} for port in (161, 51820)]
        cluster.create_vm("vm", "host-0", [*rules, EGRESS_RULE])
        cluster.call_api("PUT", "/v1/policies/acme.ssh", {"rules": [{**build_rule("ssh", 22), "protocol": "tcp"}]})
        migrate_vm(cluster, "host-1", None if IS_CONTROL else "host-0")
        cluster.call_api("PATCH", "/v1/vms/vm", {"policies": ["acme.vm", "acme.ssh"]})
        host = "host-1" if "--reload" in sys.argv else "host-2"
        if "--reload" in sys.argv:
            predecessor = cluster.processes[host]
            cluster.start_nodes(host, flags=["--take-over"])
            require(wait_until(lambda: predecessor.poll() is not None, 20) is not None, "the takeover did not complete")
        else:
            migrate_vm(cluster, host)
        flows = {"NTP": (123, 123), "DNS from port 52000": (52000, 53), "DNS from port 40000": (40000, 53)}
        verdicts = {name: send_packet(host, "vm", EGRESS, UDP, *ports) for name, ports in flows.items()}
        return [f"the new flows got {verdicts}"] if set(verdicts.values()) != {"forwarded"} else []


run_case(find_violation)
