"""What Neutron shows of one project, and the verdicts that follow. It shares no code with the driver."""

import ipaddress
from collections.abc import Iterable
from dataclasses import dataclass

from networking_epochwall.client import JsonObject


def _contains_address(prefixes: Iterable[str], address: str) -> bool:
    return any(ipaddress.ip_address(address) in ipaddress.ip_network(prefix) for prefix in prefixes)


def list_addresses(port: JsonObject) -> list[str]:
    return [item["ip_address"] for item in (*port["fixed_ips"], *port["allowed_address_pairs"])]


def find_bound_host(port: JsonObject) -> str | None:
    return str(port["binding:host_id"]) if port.get("binding:vif_type") == "tap" else None


def is_enabled(port: JsonObject) -> bool:
    return bool(port["admin_state_up"]) and not port["device_owner"].startswith("network:")


@dataclass(frozen=True)
class ProjectState:
    """Each list is in the order of creation, so that a seed selects the same items whatever their ids are."""

    ports: list[JsonObject]
    groups: list[JsonObject]
    rules: list[JsonObject]
    address_groups: list[JsonObject]
    subnets: list[JsonObject]
    bindings: dict[str, list[JsonObject]]
    """By port id."""

    def is_allowed(self, port: JsonObject, direction: str, own_address: str, remote: str, port_number: int) -> bool:
        if not is_enabled(port) or not port["port_security_enabled"]:
            return is_enabled(port)
        if direction == "egress" and not _contains_address(list_addresses(port), own_address):
            return False
        return any(
            rule["security_group_id"] in port["security_groups"]
            and (rule["direction"], rule["ethertype"]) == (direction, "IPv6" if ":" in remote else "IPv4")
            and rule["port_range_min"] in (None, port_number)
            and _contains_address(self._list_remote_prefixes(rule), remote)
            for rule in self.rules
        )

    def _list_remote_prefixes(self, rule: JsonObject) -> list[str]:
        if group_id := rule["remote_group_id"]:
            members = [port for port in self.ports if is_enabled(port) and group_id.lower() in port["security_groups"]]
            return [address for port in members for address in list_addresses(port)]
        if group_id := rule["remote_address_group_id"]:
            return next(list(group["addresses"]) for group in self.address_groups if group["id"] == group_id.lower())
        return [rule["remote_ip_prefix"]] if rule["remote_ip_prefix"] else ["0.0.0.0/0", "::/0"]
