"""What cannot be expressed gets 400 and changes nothing. Everything else is accepted by the store."""

import uuid

from cloud.services import run_sql
from networking_epochwall import conversion
from neutron_lib import constants
from stack import DriverTestCase, create_options, get_address


class ValidationTests(DriverTestCase):
    def test_store_accepts_every_protocol_that_the_driver_accepts(self) -> None:
        rules: list[object] = []
        refused_protocols = set()
        for ethertype in ("IPv4", "IPv6"):
            for protocol in (None, "any", *constants.IP_PROTOCOL_MAP, *map(str, range(256))):
                for port_number in (None, 8):
                    rule = {
                        "id": f"r{len(rules)}",
                        "direction": "ingress",
                        "ethertype": ethertype,
                        "protocol": protocol,
                    }
                    try:
                        rules.append(conversion.convert_rule(rule | {"port_range_min": port_number}, "p", True))
                    except conversion.InexpressibleError:
                        if port_number is None and str(protocol).isdigit():
                            refused_protocols.add(f"{ethertype} {protocol}")
        self.client.enforce_write("PUT", f"/v1/policies/{self.project_id}.all", {"rules": rules}, create_options())
        self.assertEqual(
            refused_protocols, {"IPv4 0", "IPv4 58", *(f"IPv6 {number}" for number in (0, 43, 44, 51, 60))}
        )

    def test_rule_keeps_its_meaning(self) -> None:
        group = self.create_group()
        self.create_rule(group, 22, remote_ip_prefix="198.51.100.77/25")
        self.create_rule(group, 80, ethertype="IPv6", remote_group_id=group["id"])
        self.create_rule(group, 1000, port_range_max=1001)
        port = self.create_port(group)
        packets = [(22, "198.51.100.1"), (22, "198.51.100.200"), (80, get_address(port))]
        packets += [(number, "198.51.100.1") for number in (999, 1000, 1001, 1002)]
        self.assertEqual([self.is_allowed(port, *packet) for packet in packets], [1, 0, 0, 0, 1, 1, 0])

    def test_icmp_type_zero_and_stateless_groups_are_converted(self) -> None:
        rule = {"id": "r", "direction": "egress", "ethertype": "IPv6", "protocol": "icmp", "port_range_min": 0}
        expected = {"id": "r", "priority": 1000, "direction": "egress", "action": "allow-stateless", "source": "::/0"}
        self.assertEqual(conversion.convert_rule(rule, "p", False), expected | {"protocol": "icmpv6", "icmp_type": 0})
        group = self.create_group()
        self.call("PUT", f"security-groups/{group['id']}", {"security_group": {"stateful": False}})
        policy = self.client.read_resource(f"/v1/policies/{self.project_id}.{group['id']}", create_options())
        self.assertEqual({item["action"] for item in policy["rules"]}, {"allow-stateless"})

    def test_inexpressible_rule_is_refused(self) -> None:
        group, other_project_id = self.create_group(), uuid.uuid4().hex
        foreign_group = self.create_group(project_id=other_project_id)
        foreign_addresses = self.create_resource("address_group", project_id=other_project_id)
        for port_number, fields in (
            (None, {"protocol": "0"}),
            (None, {"protocol": "ah", "ethertype": "IPv6"}),
            (1, {"protocol": "dccp"}),
            (1, {"ethertype": "IPv6", "remote_ip_prefix": "::ffff:192.0.2.7/128"}),
            (1, {"remote_group_id": foreign_group["id"]}),
            (1, {"remote_address_group_id": foreign_addresses["id"]}),
        ):
            self.assertEqual(self.create_rule(group, port_number, 400, **fields)["type"], "EpochwallInexpressible")
        rules = [self.build_rule(group, 1, protocol=name)["security_group_rule"] for name in ("tcp", "udplite")]
        self.call("POST", "security-group-rules", {"security_group_rules": rules}, 400)
        template = {"direction": "ingress", "protocol": "0"}
        self.call("POST", "default-security-group-rules", {"default_security_group_rule": template}, 400)
        self.assertEqual(len(self.call("GET", f"security-groups/{group['id']}")["security_group_rules"]), 2)
        self.assert_rules_match(group)

    def test_inexpressible_port_or_address_is_refused(self) -> None:
        bodies = [self.build_body("security_group", name="bulk")["security_group"]] * 17
        groups = self.call("POST", "security-groups", {"security_groups": bodies}, 201)
        port = self.create_port(*groups[:16])
        self.create_port(*groups, status=400)
        self.update_port(port, {"security_groups": [group["id"] for group in groups]}, 400)
        pair = {"ip_address": "10.1.0.9", "mac_address": "01:00:5e:00:00:01"}
        self.update_port(port, {"allowed_address_pairs": [pair]}, 400)
        self.create_resource("security_group", 400, project_id="Upper.Case")
        self.create_resource("address_group", 400, addresses=["::ffff:192.0.2.7/128"])
        self.assertEqual(len(self.call("GET", f"ports?project_id={self.project_id}")), 1)
        self.assertEqual(len(self.read_vm(port)["policies"]), 16)

    def test_shared_group_works_unless_a_remote_group_is_involved(self) -> None:
        shared_group, named_group, other_project_id = self.create_group(22), self.create_group(), uuid.uuid4().hex
        self.create_rule(self.create_group(), 80, remote_group_id=named_group["id"])
        self.assertTrue(self.is_allowed(self.create_port(shared_group, project_id=other_project_id), 22))
        self.create_port(named_group, project_id=other_project_id, status=400)
        self.create_rule(shared_group, 80, 400, remote_group_id=named_group["id"])
        self.create_rule(named_group, 80, 400, remote_group_id=shared_group["id"])

    def test_stored_inexpressible_rule_blocks_no_revocation(self) -> None:
        group = self.create_group(22, 25, 80)
        run_sql(f"UPDATE securitygrouprules SET protocol = 'dccp' WHERE id = '{group['rules'][25]['id']}'")
        port = self.create_port(group)
        self.call("DELETE", f"security-group-rules/{group['rules'][22]['id']}", status=204)
        self.assertEqual([self.is_allowed(port, number) for number in (22, 25, 80)], [False, False, True])
