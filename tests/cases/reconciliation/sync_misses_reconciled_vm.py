"""`cluster reconcile` changes a VM without its `source_revision`, so the driver never sees the change.

Trigger: the store and Neutron's database are both restored from backups of the same time, with the manual's steps. After
the backups, a port had joined a group that admits SSH. With --created, a port had been created in a remote group instead.
Expected: `neutron-epochwall-sync` exits with 0 once the hosts enforce Neutron's state, and the worker reverts other writers'
changes (docs/openstack.md).
Got: step 6, `cluster reconcile`, gives the VM the host's specification and keeps the backup's `source_revision`, which is all
that the comparison reads. The sync prints "0 resources differed", and the host permanently admits what Neutron does not
show. A VM that it creates has no `source_revision`, so it is never deleted, and stays a member of its groups.
With --control, `cluster reconcile` is not run.
"""

import subprocess
import sys

from cloud.services import run_sql
from driver.case import IS_CONTROL
from driver.errors import require
from driver.neutron import list_addresses, run_neutron_case
from driver.waiting import wait_or_raise

IS_CREATED = "--created" in sys.argv


def back_up_database():
    tables = run_sql("SHOW TABLES").split()
    run_sql("CREATE DATABASE backup;" + "".join(f"CREATE TABLE backup.{it} SELECT * FROM `{it}`;" for it in tables))


def restore_database():
    tables = run_sql("SHOW TABLES").split()
    copies = "".join(f"DELETE FROM `{it}`; INSERT INTO `{it}` SELECT * FROM backup.{it};" for it in tables)
    run_sql(f"SET foreign_key_checks = 0; START TRANSACTION; {copies} COMMIT;")


def check_restore(stack):
    user = stack.create_user()
    network, web_group, ssh_group = user.create_network(), user.create_group(), user.create_group()
    user.create_rule(web_group, 80)
    user.create_rule(web_group, 5432, remote_group_id=web_group["id"])
    user.create_rule(ssh_group, 22)
    port = user.create_port(network, web_group)
    wait_or_raise(lambda: stack.count_pending_resources() == 0, "the journal is empty")
    stack.cloud.run_script("epochwall cluster backup backup")
    back_up_database()
    if IS_CREATED:
        packet = 5432, list_addresses(user.create_port(network, web_group, host="host-1"))[0]
    else:
        user.call_api("PUT", f"ports/{port['id']}", {"port": {"security_groups": [web_group["id"], ssh_group["id"]]}})
        packet = (22,)
    require(stack.probe_ingress(port, *packet) == "forwarded", "the change after the backup is not enforced")

    stack.stop_store()
    restore_database()
    stack.restore_store("backup")
    if not IS_CONTROL:
        plan = subprocess.run(
            ["epochwall", "cluster", "reconcile", "--dry-run", "--json"], stdout=subprocess.PIPE
        ).stdout
        (stack.cloud.directory / "plan.json").write_bytes(plan)
        # It exits with 1 while the sessions are held.
        subprocess.run(["epochwall", "cluster", "reconcile", "--plan", stack.cloud.directory / "plan.json"])
    stack.run_sync()
    stack.cloud.run_script("epochwall cluster release-sessions")
    wait_or_raise(lambda: stack.probe_ingress(port, 80) == "forwarded", "the port's gate opens", 60)
    exit_code, output = stack.run_sync()
    shown_ports = user.call_api("GET", "ports")
    require([it["security_groups"] for it in shown_ports] == [[web_group["id"]]], f"Neutron shows {shown_ports}")
    verdict = stack.probe_ingress(port, *packet)
    summary = f"Neutron shows one port, in one group; the sync exits with {exit_code} ({output}); {packet} is {verdict}"
    return exit_code == 0 and verdict == "forwarded", summary


if __name__ == "__main__":
    run_neutron_case(check_restore)
