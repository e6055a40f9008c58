"""Each changed row reaches the hosts, whichever request changes it and however that spells its id."""

from cloud.services import NEUTRON_PORT, run_sql
from networking_epochwall.client import JsonObject
from stack import (
    OUTSIDE_ADDRESS,
    SHORT_TIMEOUT_PORT,
    DriverTestCase,
    create_options,
    get_policy_path,
    kill_server,
)

PREFIXES = [f"198.51.100.{number}/32" for number in range(1, 9)]
EXTRA_PORT = SHORT_TIMEOUT_PORT + 2
RULE_DELETION_SCRIPT = """
import sys
from neutron import manager
from neutron.common import config
from neutron.db.models.securitygroup import SecurityGroupRule
from neutron_lib import context
from neutron_lib.db import api

config.register_common_config_options()
config.init([])
manager.init()
with api.CONTEXT_WRITER.using(context.get_admin_context()) as session:
    session.delete(session.get(SecurityGroupRule, sys.argv[1]))
"""


class RowTests(DriverTestCase):
    def test_subnet_changes_the_addresses_of_its_ports(self) -> None:
        port = self.create_port(self.create_group())
        for mode in ("slaac", "dhcpv6-stateless"):
            fields = {"cidr": "2001:db8::/64", "ip_version": 6, "ipv6_address_mode": mode, "ipv6_ra_mode": mode}
            subnet = self.create_resource("subnet", 201, network_id=self.network["id"], **fields)
            fixed_ips = self.call("GET", f"ports/{port['id']}")["fixed_ips"]
            [address] = [item["ip_address"] for item in fixed_ips if item["subnet_id"] == subnet["id"]]
            packet = ("egress", address, "2001:db8:1::1", 443)
            self.assertTrue(self.is_forwarded(port, *packet))
            with self.proxy.delay_write(f"/v1/vms/{port['id']}", holds_response=True) as delay:
                deletion = self.start_request("DELETE", f"subnets/{subnet['id']}")
                delay.wait_for_arrival(deletion)
                self.call("GET", f"subnets/{subnet['id']}")
                self.assertFalse(self.is_forwarded(port, *packet))
            self.assertEqual(deletion.result(), 204)
            self.assertFalse(self.is_forwarded(port, *packet))

    def test_uppercase_ids_name_the_same_resources(self) -> None:
        group, named_group = self.create_group(22, 80), self.create_group()
        port = self.create_port(group)
        self.call("DELETE", f"security-group-rules/{group['rules'][22]['id'].upper()}", status=204)
        self.assertFalse(self.is_allowed(port, 22))
        self.create_rule({"id": group["id"].upper()}, 443, remote_group_id=named_group["id"].upper())
        self.assert_rules_match(group)
        self.call("DELETE", f"security-groups/{named_group['id'].upper()}", status=204)
        self.assert_rules_match(group)
        self.update_port({"id": port["id"].upper()}, {"security_groups": []})
        self.assertFalse(self.is_allowed(port, 80))
        self.call("DELETE", f"ports/{port['id'].upper()}", status=204)
        self.assertIsNone(self.find_resource(f"/v1/vms/{port['id']}"))

    def test_address_group_admits_only_the_addresses_that_neutron_shows(self) -> None:
        address_group = self.create_resource("address_group")
        uppercase_id, set_path = address_group["id"].upper(), self.get_set_path(address_group)
        run_sql(
            f"INSERT INTO address_associations (address, address_group_id) VALUES ('{PREFIXES[1]}', '{uppercase_id}')"
        )
        for action, expected in (("add_addresses", PREFIXES[:1]), ("remove_addresses", [])):
            self.call("PUT", f"address-groups/{uppercase_id}/{action}", {"addresses": PREFIXES[:1]})
            self.assertEqual(self.call("GET", f"address-groups/{address_group['id']}")["addresses"], expected)
            self.assertEqual(self.client.read_resource(set_path, create_options())["addresses"], expected)

    def test_device_owner_is_compared_with_regard_to_case(self) -> None:
        self.create_port(device_owner="Network:DHCP", fixed_ips=[{"ip_address": "10.1.0.2"}])
        self.assertEqual(self.read_vm(self.create_port())["dhcp_servers"], ["10.1.0.1"])

    def test_transaction_of_another_plugin_revokes_before_its_commit(self) -> None:
        group = self.create_group(22)
        port, rule_id = self.create_port(group), group["rules"][22]["id"]
        self.cloud.run_command("python", "-c", RULE_DELETION_SCRIPT, rule_id)
        self.call("GET", f"security-group-rules/{rule_id}", status=404)
        self.assertFalse(self.is_allowed(port, 22))
        self.assertEqual(run_sql("SELECT id FROM epochwall_revocations"), "")

    def test_deleted_binding_is_revoked_while_neutron_still_shows_it(self) -> None:
        port = self.create_port()
        path = f"ports/{port['id']}/bindings"
        with self.proxy.delay_write(f"/v1/vms/{port['id']}/unplace", holds_response=True) as delay:
            deletion = self.start_request("DELETE", f"{path}/host-0")
            delay.wait_for_arrival(deletion)
            self.call("GET", f"{path}/host-0")
            self.assertFalse(self.is_gate_open(port, "host-0"))
        self.assertEqual(deletion.result(), 204)
        self.call("POST", path, {"binding": {"host": "host-1"}}, 201)
        self.assertEqual(self.read_vm(port)["host"], "host-1")

    def test_vm_keeps_its_operator_policies_and_its_host_while_its_port_exists(self) -> None:
        port, policy_id = self.create_port(self.create_group(22)), f"quarantine-{self.project_id}"
        rule = {"id": "deny", "priority": 1, "direction": "ingress", "action": "deny", "protocol": "udp"}
        self.client.enforce_write("PUT", f"/v1/policies/{policy_id}", {"rules": [rule]}, create_options())
        self.client.enforce_write(
            "PATCH", f"/v1/vms/{port['id']}", {"operator_policies": [policy_id]}, create_options()
        )
        for owner, is_allowed in (("network:other", False), ("compute:nova", True), ("network:other", False)):
            self.update_port(port, {"device_owner": owner})
            self.assertEqual(self.read_vm(port)["operator_policies"], [policy_id])
            self.assertEqual(self.is_allowed(port, 22), is_allowed)
        self.call("DELETE", f"ports/{port['id']}", status=204)
        self.assertIsNone(self.find_resource(f"/v1/vms/{port['id']}"))

    def test_addresses_of_one_request_are_removed_together(self) -> None:
        address_group = self.create_named_address_group()
        path, set_path = f"address-groups/{address_group['id']}", self.get_set_path(address_group)
        with self.proxy.delay_write(set_path, holds_response=True) as delay:
            removal = self._pool.submit(self.call, "PUT", f"{path}/remove_addresses", {"addresses": PREFIXES[1:]})
            delay.wait_for_arrival(removal)
            self.assertCountEqual(self.call("GET", path)["addresses"], PREFIXES)
            self.assertEqual(self.client.read_resource(set_path, create_options())["addresses"], PREFIXES[:1])
        self.assertEqual(removal.result()["addresses"], PREFIXES[:1])
        answer = self.call("PUT", f"{path}/add_addresses", {"addresses": PREFIXES[1:]})
        self.assertCountEqual(answer["addresses"], PREFIXES)

    def test_refused_address_stores_no_other(self) -> None:
        addresses = [*PREFIXES, "::ffff:192.0.2.7/128"]
        self.create_resource("address_group", 400, addresses=addresses)
        self.assertEqual(self.call("GET", f"address-groups?project_id={self.project_id}"), [])
        path = f"address-groups/{self.create_resource('address_group')['id']}"
        self.call("PUT", f"{path}/add_addresses", {"addresses": addresses}, 400)
        self.assertEqual(self.call("GET", path)["addresses"], [])

    def test_address_that_no_rule_names_is_revoked_before_its_removal(self) -> None:
        path = f"address-groups/{self.create_resource('address_group', addresses=PREFIXES[:1])['id']}"
        with self.proxy.delay_write("/v1/address-sets/*"):
            status, _ = self.send("PUT", f"{path}/remove_addresses", {"addresses": PREFIXES[:1]}, SHORT_TIMEOUT_PORT)
        self.assertEqual([status, self.call("GET", path)["addresses"]], [503, PREFIXES[:1]])

    def test_new_rule_waits_for_its_pending_address_group(self) -> None:
        group, address_group = self.create_group(), self.create_resource("address_group", addresses=PREFIXES)
        port = self.create_port(group)
        run_sql(f"""DELETE FROM address_associations WHERE address_group_id = '{address_group["id"]}';
            UPDATE epochwall_resources SET revision = revision + 1, pending_time = UTC_TIMESTAMP()
            WHERE id = '{self.project_id}.{address_group["id"]}'""")
        self.create_rule(group, 22, remote_address_group_id=address_group["id"])
        self.assertFalse(self.is_allowed(port, 22, OUTSIDE_ADDRESS))

    def test_deletion_with_a_failed_precondition_revokes_nothing(self) -> None:
        group = self.create_group(22)
        port, rule_path = self.create_port(group), f"security-group-rules/{group['rules'][22]['id']}"
        version = self.read_vm(port)["version"]
        for path in (f"ports/{port['id']}", rule_path):
            self.assertEqual(self.send("DELETE", path, None, NEUTRON_PORT, {"If-Match": "revision_number=99"})[0], 412)
        self.assertEqual(self.read_vm(port)["version"], version)

    def test_killed_request_withholds_no_later_grant(self) -> None:
        group, server = self.create_group(22), self.start_extra_server(EXTRA_PORT)
        port = self.create_port(group)
        self.cloud.wait_for_api(EXTRA_PORT)
        with (
            self.proxy.delay_write(f"/v1/vms/{port['id']}", holds_response=True) as port_delay,
            self.proxy.delay_write(get_policy_path(group), holds_response=True) as rule_delay,
        ):
            body = {"port": {"admin_state_up": False}}
            port_delay.wait_for_arrival(self.start_request("PUT", f"ports/{port['id']}", body, EXTRA_PORT))
            rule_path = f"security-group-rules/{group['rules'][22]['id']}"
            rule_delay.wait_for_arrival(self.start_request("DELETE", rule_path, None, EXTRA_PORT))
            kill_server(server)
        self.assertFalse(self.is_allowed(port, 22))
        # The update changes no row, because the killed one has committed none.
        self.update_port(port, {"admin_state_up": True})
        self.assertTrue(self.is_allowed(port, 22))

    def test_sync_does_not_succeed_while_a_revocation_withholds_a_rule(self) -> None:
        group = self.create_group(22)
        with self.proxy.delay_write(get_policy_path(group), holds_response=True) as delay:
            deletion = self.start_request("DELETE", f"security-group-rules/{group['rules'][22]['id']}")
            delay.wait_for_arrival(deletion)
            self.assertIn("still revoking", self.try_sync().stderr)
        self.assertEqual(deletion.result(), 204)

    def test_concurrent_first_requests_reach_the_plugin(self) -> None:
        path, server = (
            f"security-group-rules/{self.create_group(22)['rules'][22]['id']}",
            self.start_extra_server(EXTRA_PORT + 1),
        )
        self.addCleanup(kill_server, server)
        self.cloud.wait_for_api(EXTRA_PORT + 1)
        requests = [self._pool.submit(self.send, "GET", path, None, EXTRA_PORT + 1) for _ in range(48)]
        self.assertEqual([request.result() for request in requests if request.result()[0] != 200], [])

    def create_named_address_group(self) -> JsonObject:
        address_group = self.create_resource("address_group", addresses=PREFIXES)
        self.assertCountEqual(address_group["addresses"], PREFIXES)
        self.create_rule(self.create_group(), 22, remote_address_group_id=address_group["id"])
        return address_group

    def get_set_path(self, address_group: JsonObject) -> str:
        return f"/v1/address-sets/{self.project_id}.{address_group['id']}"
