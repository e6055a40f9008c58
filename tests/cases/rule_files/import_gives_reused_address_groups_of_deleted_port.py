"""A repeated import leaves a deleted port in its groups without a warning, so the next owner of its address gets their access.

Trigger: a cloud is imported. In Neutron, the port admin is then deleted, and a new port without any group gets its address.
The new export is converted and imported; both commands exit with 0 and print no warning.
Expected (docs/importing.md): "A conversion never widens access silently". That page says that an import deletes no VM. For the
same leftover of an emptied group the commands warn, and docs/rules.md lets an address be reused only after its VM's deletion.
Got: db admits the new port, which no rule of either export does.
`--control` gives the new port another address.
"""

from driver.addresses import VM_ADDRESS, VM_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.exports import build_group, build_port, convert_export, import_export, run_client, send_syn
from driver.rules import build_neutron_rule

ADMIN_ADDRESS = "10.0.0.6"
NEW_ADDRESS = "10.0.0.7" if IS_CONTROL else ADMIN_ADDRESS


def build_export(port):
    rules = [build_neutron_rule("from-admins", "database", remote_group_id="admins")]
    groups = [build_group("database", rules), build_group("admins", []), build_group("sandbox", [])]
    return {"security_groups": groups, "ports": [build_port("db", VM_MAC, VM_ADDRESS, ["database"]), port]}


def check_promise():
    with DevCluster(host_count=1, relay_count=0) as cluster:
        result = import_export(
            cluster, build_export(build_port("admin", "fa:16:3e:00:00:06", ADMIN_ADDRESS, ["admins"]))
        )
        require(result.returncode == 0, result.stderr)
        cluster.wait_for_gate("host-0", "db")
        export = build_export(build_port("untrusted", "fa:16:3e:00:00:07", NEW_ADDRESS, ["sandbox"]))
        document, warnings = convert_export(cluster, export)
        result = run_client(cluster, "policy", "import", "-", stdin_text=document)
        warnings += result.stderr
        verdict = send_syn(cluster, "db", NEW_ADDRESS, 5432)
        return (
            verdict == "forwarded" and result.returncode == 0 and not warnings,
            f"the import exited with {result.returncode}; a SYN from the new port is {verdict}; warnings: {warnings!r}",
        )


run_case(check_promise)
