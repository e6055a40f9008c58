"""Rules, as the API and rule files take them."""

import random
import socket

ALLOWED_PORT, HTTPS_PORT, ECHO_PORT = 1000, 443, 7


def build_rule(rule_id, port, action="allow", priority=10, direction="ingress", protocol="udp", **fields):
    return {
        "id": rule_id,
        "priority": priority,
        "direction": direction,
        "action": action,
        "protocol": protocol,
        "destination_ports": str(port),
        **fields,
    }


ALLOW_RULE = build_rule("service", ALLOWED_PORT)
EGRESS_RULE = {"id": "egress", "priority": 20, "direction": "egress", "action": "allow"}
ECHO_RULE = build_rule("echo", ECHO_PORT, protocol="tcp")
BASE_RULE = build_rule("base", HTTPS_PORT, "allow-stateless", priority=0, protocol="tcp")
TRACKED_RULE = build_rule("tracked", HTTPS_PORT, priority=0, protocol="tcp")


def build_rules(rule_count, port=1000, description_bytes=0):
    description = {"description": "x" * description_bytes} if description_bytes else {}
    return [{**build_rule(f"r{index}", port, priority=index), **description} for index in range(rule_count)]


def generate_rules(rule_count, seed, kind="blocklist", id_prefix="r"):
    """`kind` is blocklist (IPv4 /24 and /32), ipv6 (prefixes and a port), or ranges (IPv6 with overlapping port ranges)."""
    generator = random.Random(seed)
    bits = generator.getrandbits

    def format_ipv6_prefix(length):
        value = (0x2001 << 112 | bits(112)) >> (128 - length) << (128 - length)
        return f"{socket.inet_ntop(socket.AF_INET6, value.to_bytes(16, 'big'))}/{length}"

    def format_port_range():
        return "-".join(map(str, sorted((1024 + bits(15), 1024 + bits(15)))))

    rules = []
    for index in range(rule_count):
        rule = build_rule(
            f"{id_prefix}{index}", 1024 + bits(15), ("deny", "allow")[bits(1)], 1 + bits(20), protocol="tcp"
        )
        if kind == "blocklist":
            rule["source"] = f"{11 + bits(6)}.{bits(8)}.{bits(8)}." + (f"{bits(8)}/32" if bits(1) else "0/24")
        elif kind == "ipv6":
            rule.update(source=format_ipv6_prefix(generator.choice((48, 64, 128))), destination=format_ipv6_prefix(128))
        else:
            rule.update(
                source=format_ipv6_prefix(16 + bits(3)),
                destination=format_ipv6_prefix(16 + bits(3)),
                source_ports=format_port_range(),
                destination_ports=format_port_range(),
            )
        rules.append(rule)
    return rules


def build_neutron_rule(rule_id, group_id, **fields):
    return {
        "id": rule_id,
        "security_group_id": group_id,
        "direction": "ingress",
        "ethertype": "IPv4",
        "protocol": None,
        "port_range_min": None,
        "port_range_max": None,
        "remote_ip_prefix": None,
        "remote_group_id": None,
        "remote_address_group_id": None,
        **fields,
    }
