"""A repeated `vm update --remove-nics` says that the NIC is gone while another host still admits its address.

Trigger: the NIC's address is in a group that a rule on host-1 names, and host-1 is cut off. The removal exits with 6.
The tenant then edits a policy of the VM, and the operator repeats the removal.
Expected (docs/rules.md, journal/bugs/bug-repeated-nic-removal.md): the repeat says that the removal is unconfirmed.
Got: "the VM has no such additional NIC", the answer for an enforced removal, while host-1 forwards from that address.
`--control` leaves out the edit of the policy.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.probes import is_forwarded_from
from driver.rules import build_rule
from driver.workloads import create_group_scenario

NIC_ADDRESS = "10.0.1.7"


def check_case():
    with Cluster(relay_count=0, lease_ms=10000) as cluster:
        create_group_scenario(cluster)
        cluster.run_client(*f"vm update client --nic eth1 --mac 52:54:00:00:01:07 --addresses {NIC_ADDRESS}".split())
        is_admitted = lambda source_port: is_forwarded_from(
            "host-1", "server", NIC_ADDRESS, "10.0.0.5", 22, source_port
        )
        require(is_admitted(40001), f"host-1 does not forward from {NIC_ADDRESS} before the trigger")
        cluster.isolate_nodes("host-1")
        removal = "vm update client --remove-nics eth1 --timeout-ms 700".split()
        first = cluster.run_client(*removal, check=False)
        require(first.returncode == 6, f"the first removal exited with {first.returncode}: {first.stderr}")
        if not IS_CONTROL:
            cluster.send_request("PATCH", "/v1/policies/acme.admin?wait=false", {"add": [build_rule("other", 5)]})
        repeat = cluster.run_client(*removal, check=False)
        is_forwarded = is_admitted(40002)
        require(is_forwarded is not None, "host-1 did not answer the probe")
        is_confirmed = "no such additional NIC" in repeat.stderr and "has not confirmed" not in repeat.stderr
        return is_confirmed and is_forwarded, (
            f"the repeat exited with {repeat.returncode}: {repeat.stderr.strip().splitlines()[-1]}; "
            f"host-1 forwards from {NIC_ADDRESS}: {is_forwarded}"
        )


run_case(check_case)
