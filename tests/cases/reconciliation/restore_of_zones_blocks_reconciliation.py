"""With zone witnesses, the restore checklist makes `cluster reconcile` block the VMs of every zone but the last to be stopped.

Trigger: step 1 of "Back up and restore" stops the store nodes, and then the witnesses one zone after another, 6 s apart. No host is ever cut off.
Expected (docs/operations.md, Reconcile): each VM that was created after the backup is created and placed, and has traffic after step 8.
Got: the hosts of the earlier zones "had no lease when the lost history ended", although they had one for as long as any store node ran.
Their VMs are blocked, also with --ignore-unreported-hosts, and have no traffic.
--control: the witnesses of all zones stop at once.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.rules import ALLOWED_PORT, build_rule
from driver.waiting import wait_until
from driver.zone_cluster import ZoneWitnessCluster

STOP_INTERVAL_SECONDS = 0 if IS_CONTROL else 6


def check_reconciliation():
    with ZoneWitnessCluster() as cluster:
        cluster.call_api(
            "PUT", "/v1/policies/acme.web", {"rules": [build_rule("web", ALLOWED_PORT, "allow-stateless")]}
        )
        backup_file = cluster.take_backup("backup")
        for host in cluster.hosts:
            cluster.call_api("PUT", f"/v1/vms/vm-{host}", {"tenant": "acme", "policies": ["acme.web"]})
            cluster.call_api("POST", f"/v1/vms/vm-{host}/place", {"host": host})
        cluster.stop_nodes(*cluster.stores)
        for zone in cluster.zones:
            time.sleep(STOP_INTERVAL_SECONDS)
            cluster.stop_nodes(*cluster.list_zone_nodes(zone, "witness"))
        cluster.start_new_history("--from-backup", backup_file, "--confirm-stopped", "--hold-sessions")
        cluster.attest_restore()
        cluster.run_cli("cluster", "reconcile", input_text="yes\n")
        cluster.run_client("cluster", "release-sessions")
        cluster.wait_until_ready()
        result = cluster.run_reconciliation("--ignore-unreported-hosts")
        print(result.stderr, result.stdout, f"exit code {result.returncode}")

        def list_closed_hosts():
            return [host for host in cluster.hosts if not cluster.is_forwarded(host, f"vm-{host}", ALLOWED_PORT)]

        wait_until(lambda: not list_closed_hosts(), 5)
        return [f"the VM of {host} has no traffic" for host in list_closed_hosts()]


run_case(check_reconciliation)
