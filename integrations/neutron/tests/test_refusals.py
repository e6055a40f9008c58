"""What the store would refuse is refused before Neutron's commit, and what it does refuse blocks no revocation."""

import ipaddress
import uuid

from cloud.services import run_sql
from networking_epochwall import conversion
from networking_epochwall.client import JsonObject, RefusalError
from stack import DriverTestCase, create_options, get_policy_path


class RefusalTests(DriverTestCase):
    def test_quota_is_checked_before_the_commit(self) -> None:
        group, address_group = self.create_group(), self.create_resource("address_group")
        rule_count = len(self.call("GET", f"security-group-rules?project_id={self.project_id}"))
        self.set_quota(max_rules=rule_count + 1, max_policies=3)
        self.addCleanup(self.set_quota, max_rules=100, max_policies=100)
        self.create_rule(group, 22)
        self.assertEqual(self.create_rule(group, 80, 409)["type"], "EpochwallQuotaExceeded")
        self.call("PUT", f"address-groups/{address_group['id']}/add_addresses", {"addresses": ["192.0.2.0/24"]}, 409)
        self.create_resource("address_group", 409)
        self.create_port(port_security_enabled=False, status=409)
        self.assert_rules_match(group)

    def test_first_port_counts_its_default_group(self) -> None:
        self.addCleanup(self.set_quota, max_rules=100, max_policies=100)
        body = self.build_body("port", network_id=self.network["id"])
        rule_count = len(self.call("GET", f"security-group-rules?project_id={self.project_id}"))
        for max_rules, max_policies in ((rule_count - 1, 1), (rule_count, 0)):
            self.set_quota(max_rules=max_rules, max_policies=max_policies)
            self.assertEqual(self.call("POST", "ports", body, 409)["type"], "EpochwallQuotaExceeded")
        self.assertEqual(self.call("GET", f"ports?project_id={self.project_id}"), [])
        self.set_quota(max_rules=rule_count, max_policies=1)
        self.call("POST", "ports", body, 201)

    def test_no_port_interrupts_the_creation_of_a_slaac_subnet(self) -> None:
        group = self.create_group(22)
        full_port, foreign_port, other_port = (self.create_port(group) for _ in range(3))
        pairs = ", ".join(
            f"('{full_port['id']}', '{full_port['mac_address']}', '192.0.2.{index}')" for index in range(255)
        )
        run_sql(f"INSERT INTO allowedaddresspairs (port_id, mac_address, ip_address) VALUES {pairs}")
        self.create_rule(group, 80, remote_group_id=group["id"])
        run_sql(f"UPDATE ports SET project_id = '{uuid.uuid4().hex}' WHERE id = '{foreign_port['id']}'")
        self.addCleanup(self.call, "DELETE", f"ports/{foreign_port['id']}", status=204)
        fields = {"cidr": "2001:db8::/64", "ip_version": 6, "ipv6_address_mode": "slaac", "ipv6_ra_mode": "slaac"}
        self.create_resource("subnet", 201, network_id=self.network["id"], **fields)
        for port in (full_port, foreign_port, other_port):
            self.assertEqual(len(self.call("GET", f"ports/{port['id']}")["fixed_ips"]), 2)
        self.assertEqual([len(self.read_vm(port)["policies"]) for port in (full_port, other_port)], [0, 1])
        self.update_port(full_port, {"allowed_address_pairs": []})
        self.assertTrue(self.is_allowed(full_port, 22))

    def test_revocation_succeeds_while_the_rest_is_refused(self) -> None:
        group, other_group = self.create_group(22, 25), self.create_group(443)
        port = self.create_port(group, other_group)
        self.set_quota(max_rules=0, max_policies=0)
        self.addCleanup(self.set_quota, max_rules=100, max_policies=100)
        # While the quota is unknown, Neutron stores what the store then refuses.
        self.proxy.refused_paths.add(f"/v1/quotas/{self.project_id}")
        for number in (80, 81, 82):
            self.create_rule(group, number, 503)
        self.create_resource("security_group", 503, name="refused")
        [refused_group] = self.call("GET", f"security-groups?project_id={self.project_id}&name=refused")
        groups = [item["id"] for item in (group, other_group, refused_group)]
        self.update_port(port, {"security_groups": groups}, 503)

        self.call("DELETE", f"security-group-rules/{group['rules'][22]['id']}", status=204)
        self.update_port(port, {"security_groups": [group["id"], refused_group["id"]]})
        self.assertEqual([self.is_allowed(port, number) for number in (22, 25, 80, 443)], [False, True, False, False])
        self.assertEqual(self.try_sync().returncode, 1)
        self.call("DELETE", f"ports/{port['id']}", status=204)
        self.call("DELETE", f"security-groups/{refused_group['id']}", status=204)
        self.assertIsNone(self.find_resource(get_policy_path(refused_group)))

    def test_driver_and_store_refuse_the_same_notations(self) -> None:
        addresses = (
            "::1",
            "::0.255.255.255",
            "::1.0.0.0",
            "::255.255.255.255",
            "::1:0:0",
            "::ffff:0:0",
            "::ffff:1.2.3.4",
        )
        for network in {ipaddress.ip_network((item, length), False) for item in addresses for length in (96, 97, 128)}:
            path, is_refused = f"/v1/address-sets/notation-{self.project_id}", False
            try:
                self.client.enforce_write("PUT", path, {"addresses": [str(network)]}, create_options())
            except RefusalError:
                is_refused = True
            self.assertEqual(conversion.is_ipv4_in_ipv6_notation(network), is_refused, network)
        self.create_rule(self.create_group(), 22, 400, ethertype="IPv6", remote_ip_prefix="::192.0.2.7/128")
        self.create_port(allowed_address_pairs=[{"ip_address": "::1.2.3.4"}], status=400)

    def test_inexpressible_gateway_blocks_no_port(self) -> None:
        network = self.create_resource("network")
        fields = {"cidr": "2001:db8::/64", "ip_version": 6, "gateway_ip": "::ffff:10.0.0.1"}
        self.create_resource("subnet", 201, network_id=network["id"], **fields)
        self.assertEqual(self.read_vm(self.create_port(network_id=network["id"]))["dhcp_servers"], [])

    def test_default_rule_blocks_no_project(self) -> None:
        for field, kind in (("remote_address_group_id", "address_group"), ("remote_group_id", "security_group")):
            answer = self.create_default_rule(400, **{field: self.create_resource(kind)["id"]})
            self.assertEqual(answer["type"], "EpochwallInexpressible")
        template = self.create_default_rule(201, remote_group_id="PARENT", protocol="udp")
        self.addCleanup(self.call, "DELETE", f"default-security-group-rules/{template['id']}", status=204)
        run_sql(f"""UPDATE securitygroupdefaultrules SET protocol = 'ip', remote_group_id = NULL
            WHERE id = '{template["id"]}'""")
        self.project_id = uuid.uuid4().hex
        self.assertFalse(self.is_allowed(self.create_port(self.create_group()), 22))

    def test_stored_invalid_project_id_does_not_fail_the_sync(self) -> None:
        group = self.create_group(22)
        port = self.create_port(group)
        run_sql(f"UPDATE securitygroups SET project_id = 'Not.Valid' WHERE id = '{group['id']}'")
        self.cloud.run_sync()
        self.assertFalse(self.is_allowed(port, 22))
        self.call("DELETE", f"security-group-rules/{group['rules'][22]['id']}", status=204)

    def create_default_rule(self, status: int, **fields: object) -> JsonObject:
        uses = {"used_in_default_sg": True, "used_in_non_default_sg": True}
        body = {"default_security_group_rule": {"direction": "ingress", **uses, **fields}}
        result: JsonObject = self.call("POST", "default-security-group-rules", body, status)
        return result

    def set_quota(self, **limits: int) -> None:
        self.client.enforce_write("PATCH", f"/v1/quotas/{self.project_id}", dict(limits), create_options())
