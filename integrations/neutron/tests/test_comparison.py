"""The comparison repairs what the journal does not know, and the guide's commands work."""

import os
import uuid

from cloud.services import NEUTRON_PORT, read_guide_blocks, run_sql
from stack import DriverTestCase, create_options, get_address, get_policy_path


class ComparisonTests(DriverTestCase):
    def test_unseen_changes_of_either_side_are_repaired(self) -> None:
        group, overwritten_group = self.create_group(22, 80), self.create_group()
        port, deleted_port = self.create_port(group), self.create_port(group)
        run_sql(f"DELETE FROM securitygrouprules WHERE id = '{group['rules'][22]['id']}'")
        run_sql(f"DELETE FROM ports WHERE id = '{deleted_port['id']}'")
        self.overwrite_policy(overwritten_group, 1, rules=[])
        placement = {"host": "host-1", "expected_epoch": self.read_vm(port)["latest_epoch"]}
        self.client.enforce_write("POST", f"/v1/vms/{port['id']}/place", placement, create_options())
        foreign_path = f"/v1/policies/{self.project_id}.{uuid.uuid4()}"
        self.client.enforce_write("PUT", foreign_path, {"rules": []}, create_options())
        self.cloud.run_sync()
        for item in (group, overwritten_group):
            self.assert_rules_match(item)
        self.assertEqual(self.read_vm(port)["host"], "host-0")
        self.assertIsNone(self.find_resource(f"/v1/vms/{deleted_port['id']}"))
        self.assertIsNotNone(self.find_resource(foreign_path))
        self.assertEqual(self.cloud.run_sync(), "0 resources differed\n")

    def test_content_is_compared_whatever_the_journal_says(self) -> None:
        group, removed_group = self.create_group(22), self.create_group(80)
        port = self.create_port(group)
        self.create_rule(group, None, protocol="icmp", port_range_min=8, remote_ip_prefix="192.0.2.7")
        self.create_rule(group, None, protocol="gre", ethertype="IPv6", remote_group_id=group["id"])
        self.cloud.run_sync()
        # `cluster reconcile` changes a VM and keeps its `source_revision`, and creates VMs without one.
        vm, policy_id = self.read_vm(port), f"{self.project_id}.{removed_group['id']}"
        patch = {"policies": [*vm["policies"], policy_id], "source_revision": vm["source_revision"] + 1}
        query = {"if_history": self.client.read_resource("/v1/identity", create_options())["history"]}
        self.client.enforce_write("PATCH", f"/v1/vms/{port['id']}", patch, create_options(), query)
        rules = self.client.read_resource(get_policy_path(group), create_options())["rules"]
        self.overwrite_policy(group, 1, rules=[{**rule, "action": "deny"} for rule in rules])
        run_sql(f"""UPDATE epochwall_resources SET revision = revision + 1, enforced_revision = enforced_revision + 1
            WHERE id IN ('{port["id"]}', '{self.project_id}.{group["id"]}')""")
        created_path, foreign_path = (f"/v1/vms/{uuid.uuid4()}" for _ in range(2))
        self.client.enforce_write("PUT", f"/v1/policies/{self.project_id}.own", {"rules": []}, create_options())
        for path, policy_ids in ((created_path, [policy_id]), (foreign_path, [policy_id, f"{self.project_id}.own"])):
            self.client.enforce_write(
                "PUT", path, {"tenant": self.project_id, "policies": policy_ids}, create_options()
            )
        self.assertEqual(self.cloud.run_sync(), "3 resources differed\n")
        self.assertEqual([self.is_allowed(port, number) for number in (22, 80)], [True, False])
        self.assertEqual([self.find_resource(path) is None for path in (created_path, foreign_path)], [True, False])

    def test_copied_address_pair_of_a_remote_group_member_gets_a_warning(self) -> None:
        group = self.create_group()
        self.create_rule(group, 22, remote_group_id=group["id"])
        port = self.create_port(group, allowed_address_pairs=[{"ip_address": "0.0.0.0/0"}])
        run_sql(f"DELETE FROM epochwall_resources WHERE id = '{port['id']}'")
        self.assertRegex(self.try_sync().stderr, f"WARNING: Port {port['id']}: .* 0.0.0.0/0")

    def test_existing_groups_that_name_each_other_are_copied(self) -> None:
        groups = self.create_group(), self.create_group()
        for group, other_group in (groups, groups[::-1]):
            self.create_rule(group, 80, remote_group_id=other_group["id"])
        server, client = (self.create_port(group) for group in groups)
        # Under another project's id, Epochwall has none of the policies.
        for table in ("securitygroups", "securitygrouprules", "ports"):
            run_sql(f"UPDATE {table} SET project_id = 'x{self.project_id}' WHERE project_id = '{self.project_id}'")
        self.cloud.run_sync()
        self.assertEqual(self.read_vm(server)["tenant"], f"x{self.project_id}")
        self.assertEqual([self.is_allowed(server, 80, get_address(client)), self.is_allowed(server, 80)], [True, False])

    def test_restore_of_the_store_reinstates_no_rule(self) -> None:
        group, late_group = self.create_group(22), self.create_group()
        port, cluster = self.create_port(group, late_group), self.cloud.cluster
        self.cloud.run_script("epochwall cluster backup backup")
        with self.proxy.delay_write(get_policy_path(late_group)) as delay:
            creation = self.start_request("POST", "security-group-rules", self.build_rule(late_group, 80))
            delay.wait_for_arrival()
            for rule in self.call("GET", f"security-group-rules?project_id={self.project_id}&protocol=tcp"):
                self.call("DELETE", f"security-group-rules/{rule['id']}", status=204)
            stores = cluster.read_nodes("store")
            voters = " ".join(f"--voter={n['id']}={n['command'][n['command'].index('--listen') + 1]}" for n in stores)
            self.cloud.run_script(f"""
                epochwall dev down --dir {cluster.directory}
                rm -r {cluster.directory}/data/store-*
                epochwall store init --id store-0 --data-directory {cluster.directory}/data/store-0 {voters} \\
                    --from-backup backup --confirm-stopped --hold-sessions
                cp {cluster.directory}/data/store-0/operator.token .
            """)
            # It exits once the hosts have sessions.
            start = self.cloud.start_process("dev-up", "epochwall", "dev", "up", "--dir", cluster.directory)
            self.cloud.run_script("epochwall token approve --all-suspended --token-file operator.token")
            self.assertIn(group["rules"][22]["id"], self.read_rule_ids(group))
            self.assertEqual(delay.release(), 409)
        creation.result()
        self.cloud.run_sync()
        self.assert_rules_match(group)
        self.cloud.run_script("epochwall cluster release-sessions")
        self.assertEqual(start.wait(), 0)
        self.create_rule(group, 443)
        self.assertEqual([self.is_allowed(port, number) for number in (22, 80, 443)], [False, False, True])

    def test_commands_of_the_guide(self) -> None:
        os.environ.update(OS_AUTH_TYPE="none", OS_ENDPOINT=f"http://{self.cloud.address}:{NEUTRON_PORT}")
        self.cloud.run_script(read_guide_blocks("sh")[1])
        [group] = self.call("GET", "security-groups?name=web")
        self.assert_rules_match(group)
