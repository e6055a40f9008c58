"""An operator's repeated `policy import` is refused for good once over 10,000 existing VMs differ from the file.

Trigger: 10,001 ports are imported. In the next export, each has another DHCP server, and a rule is revoked.
Expected (docs/importing.md, Ports): the import "replaces the VMs after the policies, 2,000 at a time".
Got: HTTP 400 at each repeat, and the rule stays. `--control` changes only 100 VMs.
"""

import json

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.rules import ALLOW_RULE
from driver.store_cluster import StoreCluster

VM_COUNT = 10_001


def build_document(changed_count, rules):
    build_vm = lambda index: {
        "id": f"port-{index}",
        "tenant": "acme",
        "policies": ["web"],
        "dhcp_servers": ["10.0.0.3" if index < changed_count else "10.0.0.2"],
    }
    return json.dumps({"policies": [{"id": "web", "rules": rules}], "vms": list(map(build_vm, range(VM_COUNT)))})


def list_violations():
    with StoreCluster(store_count=1) as cluster:
        run_import = lambda text: cluster.run_cli("policy", "import", "-", input_text=text)
        first = run_import(build_document(0, [ALLOW_RULE]))
        require(first.returncode == 0, f"the first import failed: {first.stderr[-400:]}")
        result = [run_import(build_document(100 if IS_CONTROL else VM_COUNT, [])) for _ in range(2)][1]
        return [f"exit code {result.returncode}: {result.stderr[-300:]}"] * bool(result.returncode)


run_case(list_violations)
