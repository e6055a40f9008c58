"""`policy import` writes new permissions before the removals that limit them, so it allows what neither export allows.

Trigger: a cloud is imported. In Neutron, the port db then leaves the group web, and afterwards web gets SSH from anywhere. The
new export is imported. The policy is written first, and applies to db until the VMs are loaded. By default the export also has
a new port on a cordoned host: `--dry-run` exits with 0, the load is refused after the policies, and db stays open for good.
`--no-refusal` has no such port. The import exits with 0, and db is open while the later policies are written.
`--set` has an address group instead: its rule for SSH is removed, and afterwards it gains an address. Sets are written first.
Expected (docs/promises.md, P5; docs/importing.md): no packet passes that both the old and the new export drop.
`--control` leaves out the later of the two changes.
"""

import itertools
import sys
import threading

from driver.addresses import REMOTE_ADDRESS, VM_ADDRESS, VM_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.exports import build_group, build_port, import_export, run_client, send_syn
from driver.rules import build_neutron_rule

IS_SET_VARIANT = "--set" in sys.argv
HAS_REFUSAL = "--no-refusal" not in sys.argv and not IS_SET_VARIANT
SSH = {"protocol": "tcp", "port_range_min": 22, "port_range_max": 22}


def build_export(is_new):
    is_widened = is_new and not IS_CONTROL
    if IS_SET_VARIANT:
        group_id = "group-zz"
        rules = [] if is_new else [build_neutron_rule("ssh", group_id, remote_address_group_id="partners", **SSH)]
    else:
        group_id = "group-00"
        rules = [build_neutron_rule("ssh", group_id, **SSH)] if is_widened else []
    port_groups = ["database"] if is_new and not IS_SET_VARIANT else ["database", group_id]
    ports = [build_port("db", VM_MAC, VM_ADDRESS, port_groups)]
    if is_new and HAS_REFUSAL:
        ports.append(build_port("new", "fa:16:3e:00:00:06", "10.0.0.6", ["database"], "host-1"))
    addresses = ["198.51.100.7/32", *([f"{REMOTE_ADDRESS}/32"] if is_widened else [])]
    other_groups = [build_group(f"group-{index}", []) for index in range(100, 300)]
    return {
        "security_groups": [build_group("database", []), build_group(group_id, rules), *other_groups],
        "address_groups": [{"id": "partners", "project_id": "acme", "addresses": addresses}],
        "ports": ports,
    }


def check_promise():
    with DevCluster(host_count=2, relay_count=0) as cluster:
        result = import_export(cluster, build_export(is_new=False))
        require(result.returncode == 0, result.stderr)
        cluster.wait_for_gate("host-0", "db")
        require(run_client(cluster, "host", "cordon", "host-1").returncode == 0, "host-1 is not cordoned")
        source_ports = itertools.count(1024)
        is_open = lambda: send_syn(cluster, "db", REMOTE_ADDRESS, 22, next(source_ports)) == "forwarded"
        require(not is_open(), "the old export allows SSH")
        dry_run = import_export(cluster, build_export(is_new=True), "--dry-run")
        results = []
        importer = threading.Thread(target=lambda: results.append(import_export(cluster, build_export(is_new=True))))
        importer.start()
        forwarded_count = 0
        while importer.is_alive():
            forwarded_count += is_open()
            importer.join(0.002)
        require(HAS_REFUSAL or results[0].returncode == 0, results[0].stderr)
        is_left_open = is_open()
        return forwarded_count > 0 or is_left_open, (
            f"{forwarded_count} SYNs to port 22 of db passed during the import; open afterwards: {is_left_open}; "
            f"exit codes: dry run {dry_run.returncode}, import {results[0].returncode} {results[0].stderr.strip()}"
        )


run_case(check_promise)
