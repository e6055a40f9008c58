"""`policy members` lists the addresses of every NIC of a VM, although only the NICs that have the policy are in its group.

Trigger: the VM `web` has a list for each NIC: `acme.public` on the primary NIC, and `acme.admin` on `mgmt`. The VM `db` allows
the group `acme.admin`. The tenant runs `policy members acme.admin`.
Expected (docs/rules.md, Groups; docs/cli.md, Policies): the command lists the group, which is "the addresses of the NICs that
have it": only 10.1.0.5.
Got: 10.0.0.5 too, which `db` drops. For a `deny` rule that names the group, the list shows an address as blocked that passes.
`--deny` makes the rule of `db` a `deny` before an `allow` of every address.
`--control` gives `web` one list for both NICs.
"""

import json
import sys

from driver.addresses import VM_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import build_udp_frame
from driver.inspection import run_client
from driver.rules import build_rule

IS_DENY = "--deny" in sys.argv
PRIMARY_ADDRESS, MANAGEMENT_ADDRESS, DATABASE_ADDRESS = "10.0.0.5", "10.1.0.5", "10.0.0.7"


def check_promise():
    with DevCluster(host_count=1, relay_count=0) as cluster:
        token = cluster.create_token("alice", "tenant", "acme")
        for policy in ("acme.public", "acme.admin"):
            cluster.call_api("PUT", f"/v1/policies/{policy}", {"rules": []})
        nic = {"id": "mgmt", "mac": "02:00:00:00:01:05", "addresses": [MANAGEMENT_ADDRESS]}
        vm = {"tenant": "acme", "mac": "02:00:00:00:00:05", "addresses": [PRIMARY_ADDRESS]}
        if IS_CONTROL:
            vm.update(policies=["acme.public", "acme.admin"], additional_nics=[nic])
        else:
            vm.update(policies=["acme.public"], additional_nics=[{**nic, "policies": ["acme.admin"]}])
        cluster.call_api("PUT", "/v1/vms/web", vm)
        rules = [build_rule("admin", 1000, "deny" if IS_DENY else "allow", source_group="acme.admin")]
        rules += [build_rule("others", 1000, priority=20)] * IS_DENY
        cluster.create_vm("db", "host-0", rules, mac=VM_MAC, addresses=[DATABASE_ADDRESS])

        def is_matched(address):
            verdict = cluster.get_verdict("host-0", "db", build_udp_frame(address, DATABASE_ADDRESS, 40000, 1000))
            return verdict == ("denied_by_rule" if IS_DENY else "forwarded")

        matched = {f"{address}/32" for address in (PRIMARY_ADDRESS, MANAGEMENT_ADDRESS) if is_matched(address)}
        require(f"{MANAGEMENT_ADDRESS}/32" in matched, f"the rule of db matches only {matched}")
        result = run_client(cluster, "policy", "members", "acme.admin", "--json", token=token)
        require(result.returncode == 0, result.stderr)
        listed = {address for item in json.loads(result.stdout)["items"] for address in item["addresses"]}
        return listed != matched, f"`policy members` lists {sorted(listed)}, and the group matches {sorted(matched)}"


run_case(check_promise)
