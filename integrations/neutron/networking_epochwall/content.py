"""Compares a resource as the store shows it with the body that it should have. There is no I/O here."""

import ipaddress

from . import conversion
from .client import JsonObject
from .resources import Kind

PROTOCOL_NUMBERS = {"tcp": "6", "udp": "17", "sctp": "132", "icmp": "1", "icmpv6": "58"}
ADDRESS_FIELDS = {"addresses", "dhcp_servers", "source", "destination"}


def _normalize_value(field: str, value: object) -> object:
    if isinstance(value, list):
        return {_normalize_value(field, item) for item in value}
    if field in ADDRESS_FIELDS:
        return ipaddress.ip_network(str(value))
    if field == "destination_ports":
        return set(str(value).split("-"))
    return PROTOCOL_NUMBERS.get(str(value), str(value)) if field == "protocol" else str(value)


def _normalize_fields(fields: JsonObject) -> JsonObject:
    return {field: _normalize_value(field, value) for field, value in fields.items()}


def has_content(kind: Kind, stored: JsonObject, body: JsonObject) -> bool:
    if kind == Kind.POLICY:
        stored_rules, rules = (
            {rule["id"]: _normalize_fields(rule) for rule in item["rules"]} for item in (stored, body)
        )
        return stored_rules == rules
    stored_fields = {field: stored[field] for field in body}
    return not stored.get("additional_nics") and _normalize_fields(stored_fields) == _normalize_fields(body)


def list_grants(kind: Kind, body: JsonObject | None) -> set[str]:
    if body is None:
        return set()
    if kind == Kind.POLICY:
        return {rule["id"] for rule in body["rules"]}
    return set(body["addresses"]) if kind == Kind.ADDRESS_SET else conversion.list_vm_grants(body)


def has_extra_grants(kind: Kind, stored: JsonObject | None, body: JsonObject | None) -> bool:
    return not list_grants(kind, stored) <= list_grants(kind, body)


def intersect_grants(kind: Kind, stored: JsonObject, body: JsonObject | None) -> JsonObject:
    """Returns the stored content without the grants that `body` lacks. No quota or check of the store refuses that."""
    grants = list_grants(kind, body)
    if kind == Kind.POLICY:
        return {"rules": [rule for rule in stored["rules"] if rule["id"] in grants]}
    if kind == Kind.ADDRESS_SET:
        return {"addresses": [address for address in stored["addresses"] if address in grants]}
    spec = {field: stored[field] for field in ("tenant", "dhcp_servers", "source_check", *conversion.MAX_LIST_LENGTHS)}
    spec["mac"] = stored["mac"]
    return conversion.withhold_vm_grants(spec, conversion.list_vm_grants(spec) - grants)
