"""Converts Neutron's rules, addresses and ports, as its API shows them, to request bodies. There is no I/O here."""

import ipaddress
import re
from collections.abc import Iterable, Mapping, Sequence, Set
from typing import Any

from neutron_lib import constants

from .client import JsonObject
from .resources import UNFILTERED_POLICY_NAME, Kind, Resource

Record = Mapping[str, Any]

# The limits of docs/rules.md and docs/api.md.
MAX_RULE_COUNT = 100_000
MAX_REFERENCING_RULE_COUNT = 4096
MAX_LIST_LENGTHS = {"policies": 16, "addresses": 256, "additional_macs": 32}
MAX_DHCP_SERVER_COUNT = 16
MAX_SET_ADDRESS_COUNT = 1_000_000
TENANT_PATTERN = re.compile(r"[a-z0-9][a-z0-9_-]{0,90}")

RULE_PRIORITY = 1000
ICMP, ICMPV6 = 1, 58
PORT_PROTOCOLS = {6, 17, 132}
IPV6_EXTENSION_HEADERS = {43, 44, 51, 60}
UNFILTERED_RULES = [
    {"id": direction, "priority": RULE_PRIORITY, "direction": direction, "action": "allow-stateless"}
    for direction in ("egress", "ingress")
]
# Among a resource's grants, all of them.
ALL_GRANTS = "*"
SPOOFING_GRANT = "spoofing"


class InexpressibleError(ValueError):
    """Neutron accepts the input, but Epochwall cannot enforce its meaning."""


def is_tenant_id(project_id: str | None) -> bool:
    return TENANT_PATTERN.fullmatch(project_id or "") is not None


def check_project_id(project_id: str) -> None:
    if not is_tenant_id(project_id):
        raise InexpressibleError(f"project_id {project_id!r} does not match {TENANT_PATTERN.pattern}")


def check_rule_counts(rule_count: int, referencing_rule_count: int) -> None:
    if rule_count > MAX_RULE_COUNT:
        raise InexpressibleError(f"a security group can have at most {MAX_RULE_COUNT} rules")
    if referencing_rule_count > MAX_REFERENCING_RULE_COUNT:
        raise InexpressibleError(f"at most {MAX_REFERENCING_RULE_COUNT} rules of a security group can name a group")


def is_ipv4_in_ipv6_notation(network: ipaddress.IPv4Network | ipaddress.IPv6Network) -> bool:
    """The store's `check_address_family`, for a prefix without host bits."""
    if network.version == 4 or network.prefixlen <= 96:
        return False
    is_compatible_form = network.prefixlen == 128 and 1 << 24 <= int(network.network_address) < 1 << 32
    return is_compatible_form or network.network_address.ipv4_mapped is not None


def convert_prefix(text: str) -> str:
    """Clears the host bits."""
    try:
        network = ipaddress.ip_network(text, strict=False)
    except ValueError as error:
        raise InexpressibleError(str(error)) from error
    if "%" in text:
        raise InexpressibleError(f"{text} has a zone index")
    if is_ipv4_in_ipv6_notation(network):
        raise InexpressibleError(f"{text} is an IPv4 address in IPv6 notation")
    return str(network)


def convert_protocol(rule: Record) -> JsonObject:
    """Returns the fields for the protocol, and for its ports or its ICMP type and code."""
    name: str = rule.get("protocol") or "any"
    minimum, maximum = rule.get("port_range_min"), rule.get("port_range_max")
    if name == "any":
        return {}
    number = int(constants.IP_PROTOCOL_MAP.get(constants.IP_PROTOCOL_NAME_ALIASES.get(name, name), name))
    is_ipv6 = rule["ethertype"] == constants.IPv6
    if number == 0:
        raise InexpressibleError(f"protocol {name!r} means any protocol to some drivers and 0 to others; omit it")
    if is_ipv6 and number in IPV6_EXTENSION_HEADERS:
        raise InexpressibleError(f"protocol {name!r} is an IPv6 extension header, which rules cannot match")
    if not is_ipv6 and number == ICMPV6:
        raise InexpressibleError(f"protocol {name!r} needs the ethertype IPv6")
    if number in (ICMP, ICMPV6):
        fields = {"protocol": "icmpv6" if is_ipv6 else "icmp", "icmp_type": minimum, "icmp_code": maximum}
        return {field: value for field, value in fields.items() if value is not None}
    if minimum is None and maximum is None:
        return {"protocol": str(number)}
    if number not in PORT_PROTOCOLS:
        raise InexpressibleError(f"protocol {name!r} has a port range, but only TCP, UDP and SCTP ports can be matched")
    return {"protocol": str(number), "destination_ports": f"{minimum or maximum}-{maximum or minimum}"}


def convert_rule(rule: Record, project_id: str, is_stateful: bool) -> JsonObject:
    """`project_id` owns the rule's security group. `remote_project_id` in `rule` owns the group that it names."""
    remote, local = ("source", "destination") if rule["direction"] == "ingress" else ("destination", "source")
    result = {
        "id": rule["id"],
        "priority": RULE_PRIORITY,
        "direction": rule["direction"],
        "action": "allow" if is_stateful else "allow-stateless",
        # Sets and groups match both families, so the port's own side selects one.
        local: "::/0" if rule["ethertype"] == constants.IPv6 else "0.0.0.0/0",
        **convert_protocol(rule),
    }
    if rule.get("remote_ip_prefix"):
        result[remote] = convert_prefix(str(rule["remote_ip_prefix"]))
    for field, suffix in (("remote_group_id", "group"), ("remote_address_group_id", "set")):
        if rule.get(field):
            if rule.get("remote_project_id", project_id) != project_id:
                raise InexpressibleError(f"{field} {rule[field]} belongs to another project than {project_id}")
            result[f"{remote}_{suffix}"] = f"{project_id}.{rule[field]}"
    return result


def is_filtered(port: Record) -> bool:
    """Neutron applies no security group to its own routers and DHCP servers."""
    return not port["device_owner"].startswith(constants.DEVICE_OWNER_NETWORK_PREFIX)


def derive_link_local_address(mac: str | None) -> str:
    """Only a VM of another writer can have no `mac`."""
    octets = bytes.fromhex(mac.replace(":", "")) if mac else bytes(6)
    interface_id = bytes([octets[0] ^ 2]) + octets[1:3] + b"\xff\xfe" + octets[3:]
    return f"{ipaddress.IPv6Address(bytes.fromhex('fe80000000000000') + interface_id)}/128"


def convert_mac(text: str) -> str:
    digits = re.sub(r"[:.-]", "", text).lower()
    if not re.fullmatch(r"[0-9a-f]{12}", digits) or int(digits[:2], 16) & 1 or int(digits, 16) == 0:
        raise InexpressibleError(f"mac_address {text} is not a unicast address")
    return ":".join(digits[index : index + 2] for index in range(0, 12, 2))


def convert_port(port: Record, policy_ids: Iterable[str], dhcp_servers: Sequence[str] = ()) -> JsonObject:
    """Returns the VM's specification. `policy_ids` are those of the port's security groups."""
    check_project_id(port["project_id"])
    pairs, mac = port.get("allowed_address_pairs") or [], convert_mac(str(port["mac_address"]))
    is_secured = port.get("port_security_enabled", True)
    unfiltered_id = f"{port['project_id']}.{UNFILTERED_POLICY_NAME}"
    dhcp_servers = [item for item in dhcp_servers if not is_ipv4_in_ipv6_notation(ipaddress.ip_network(item))]
    spec = {
        "tenant": port["project_id"],
        "policies": sorted(policy_ids) if is_secured else [unfiltered_id],
        "mac": mac,
        "addresses": sorted({convert_prefix(str(item["ip_address"])) for item in [*port["fixed_ips"], *pairs]}),
        "additional_macs": sorted({convert_mac(str(pair["mac_address"])) for pair in pairs} - {mac}),
        "dhcp_servers": dhcp_servers[:MAX_DHCP_SERVER_COUNT],
        "source_check": is_secured,
    }
    for field, max_length in MAX_LIST_LENGTHS.items():
        if len(spec[field]) > max_length:
            raise InexpressibleError(f"the port needs {len(spec[field])} {field}, but at most {max_length} are allowed")
    return withhold_vm_grants(spec, set() if port["admin_state_up"] else {ALL_GRANTS})


def convert_port_without_grants(port: Record) -> JsonObject:
    fields = {"fixed_ips": [], "allowed_address_pairs": [], "admin_state_up": False}
    return convert_port({**port, **fields}, [])


def list_vm_grants(spec: JsonObject) -> set[str]:
    """Returns the items of `spec` whose removal is a revocation."""
    grants = {item for field in MAX_LIST_LENGTHS for item in spec[field]} - {derive_link_local_address(spec["mac"])}
    return grants if spec["source_check"] else grants | {SPOOFING_GRANT}


def withhold_vm_grants(spec: JsonObject, withheld_grants: Set[str]) -> JsonObject:
    grants = set() if ALL_GRANTS in withheld_grants else list_vm_grants(spec) - withheld_grants
    link_local_address = derive_link_local_address(spec["mac"])
    kept_items = grants | {link_local_address}
    lists = {field: [item for item in spec[field] if item in kept_items] for field in MAX_LIST_LENGTHS}
    # A VM without an address cannot have a port, and this one is always its own.
    lists["addresses"] = lists["addresses"] or [link_local_address]
    may_spoof = SPOOFING_GRANT in grants
    return spec | lists | {"source_check": not may_spoof, "serves_dhcp": may_spoof, "advertises_routers": may_spoof}


def list_dependencies(body: JsonObject) -> set[Resource]:
    """Returns the policies and address sets that must exist before `body` is written."""
    dependencies = {Resource(Kind.POLICY, policy_id) for policy_id in body.get("policies", ())}
    for rule in body.get("rules", ()):
        for field, value in rule.items():
            if field.endswith(("_group", "_set")):
                dependencies.add(Resource(Kind.POLICY if field.endswith("_group") else Kind.ADDRESS_SET, value))
    return dependencies
