"""Imports of different policies fail each other if they name the same missing address set.

Trigger: four `policy import` commands start together, 10 times. Each file has one policy of its own, and each policy's allow rule
names one address set that does not exist yet.
Expected (docs/importing.md, References: the import leaves such a set as it is, and creates it empty if it does not exist):
all 40 commands exit with 0.
Got: some exit with 4 and "expected version 0", without naming the set, and their policies are not written.
--control: the set exists beforehand.
"""

import json
import subprocess

from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.rules import build_rule

ROUND_COUNT, CLIENT_COUNT = 10, 4


def run_imports(cluster, round_index):
    """Returns the standard error of each failed command."""
    set_id, commands = f"acme.offices-{round_index}", []
    if IS_CONTROL:
        cluster.call_api("PUT", f"/v1/address-sets/{set_id}", {"addresses": []})
    for client_index in range(CLIENT_COUNT):
        policy = {
            "id": f"acme.p{round_index}-{client_index}",
            "rules": [build_rule("ssh", 22, protocol="tcp", source_set=set_id)],
        }
        path = cluster.directory / f"import-{client_index}.json"
        path.write_text(json.dumps({"policies": [policy]}))
        commands.append([cluster.binary, "policy", "import", path, "--dir", cluster.directory])
    processes = [
        subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) for command in commands
    ]
    outputs = [process.communicate()[1].strip() for process in processes]
    return [output for process, output in zip(processes, outputs, strict=True) if process.returncode != 0]


def list_violations():
    with DevCluster(host_count=1, relay_count=1) as cluster:
        errors = [error for round_index in range(ROUND_COUNT) for error in run_imports(cluster, round_index)]
    return [f"{len(errors)} of {ROUND_COUNT * CLIENT_COUNT} imports failed, expected 0: {errors[0]}"] if errors else []


run_case(list_violations)
