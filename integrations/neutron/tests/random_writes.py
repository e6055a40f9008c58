"""Generates each kind of write that docs/openstack.md supports. A write is valid for the state that it is made for."""

import itertools
import random
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import TypeVar

from networking_epochwall.client import JsonObject
from project_state import ProjectState, find_bound_host
from stack import HOSTS

Item = TypeVar("Item")
PORT_NUMBERS = (22, 80)
OUTSIDE_ADDRESSES = ("198.51.100.1", "198.51.100.2", "198.51.100.3")
FIXED_ADDRESSES = tuple(f"10.1.0.{number}" for number in range(10, 18))
MAX_PORT_COUNT = 5


class InapplicableError(Exception):
    """The state has nothing for this kind of write."""


@dataclass(frozen=True)
class Write:
    method: str
    path: str
    body: JsonObject | None = None
    rollback_body: JsonObject | None = None
    """What Nova sends instead of repeating a failed update."""


class WriteGenerator:
    def __init__(self, seed: int, project_id: str, network_id: str) -> None:
        self._random, self._project_id, self._network_id = random.Random(seed), project_id, network_id
        self._numbers = itertools.count(1)
        self._state = ProjectState([], [], [], [], [], {})
        self._builders: dict[str, Callable[[], Write]] = {
            name.removeprefix("_build_"): getattr(self, name) for name in dir(self) if name.startswith("_build_")
        }
        self._queued_kinds: list[str] = []
        self.unused_kinds = set(self._builders)

    def generate_write(self, state: ProjectState) -> tuple[str, Write]:
        """Goes through the kinds in a random order. One that does not apply stays first in the queue."""
        self._state = state
        for _ in range(2):
            for kind in self._queued_kinds:
                try:
                    write = self._builders[kind]()
                except InapplicableError:
                    continue
                self._queued_kinds.remove(kind)
                self.unused_kinds.discard(kind)
                return kind, write
            other_kinds = [kind for kind in self._builders if kind not in self._queued_kinds]
            self._queued_kinds += self._random.sample(other_kinds, len(other_kinds))
        raise AssertionError("a group can always be created")

    def _choose_item(self, items: Iterable[Item]) -> Item:
        if not (candidates := list(items)):
            raise InapplicableError
        return self._random.choice(candidates)

    def _choose_items(self, items: Iterable[Item], max_count: int) -> list[Item]:
        if not (candidates := list(items)):
            raise InapplicableError
        return self._random.sample(candidates, self._random.randint(1, min(max_count, len(candidates))))

    def _spell_id(self, item: JsonObject) -> str:
        return str(item["id"].upper() if self._random.random() < 0.2 else item["id"])

    def _choose_port(self, is_eligible: Callable[[JsonObject], object] = bool) -> JsonObject:
        """Neutron updates only a port with an active binding."""
        ports = [port for port in self._state.ports if port["device_owner"] == "compute:nova"]
        return self._choose_item(port for port in ports if self._list_hosts(port, "ACTIVE") and is_eligible(port))

    def _choose_secured_port(self) -> JsonObject:
        return self._choose_port(lambda port: port["port_security_enabled"])

    def _list_hosts(self, port: JsonObject, status: str) -> list[str]:
        return [binding["host"] for binding in self._state.bindings[port["id"]] if binding["status"] == status]

    def _list_free_hosts(self, port: JsonObject) -> list[str]:
        return [host for host in HOSTS if all(item["host"] != host for item in self._state.bindings[port["id"]])]

    def _choose_free_addresses(self, count: int) -> list[str]:
        used_addresses = {item["ip_address"] for port in self._state.ports for item in port["fixed_ips"]}
        return self._random.sample([address for address in FIXED_ADDRESSES if address not in used_addresses], count)

    def _choose_group_ids(self) -> list[str]:
        # The newest groups, which the rules are added to.
        groups = self._choose_items(self._state.groups[-3:], 2)
        # Neutron refuses a port with both a stateful and a stateless group.
        return [group["id"] for group in groups if group["stateful"] == groups[0]["stateful"]]

    def _describe_item(self, **fields: object) -> JsonObject:
        """The description orders the items."""
        return {"project_id": self._project_id, "description": f"{next(self._numbers):06}", **fields}

    def _create_items(self, kind: str, items: list[JsonObject]) -> Write:
        return Write("POST", f"{kind.replace('_', '-')}s", {kind: items[0]} if len(items) == 1 else {f"{kind}s": items})

    def _update_port(self, port: JsonObject, fields: JsonObject) -> Write:
        rollback = {"port": {name: port[name] for name in fields}} if "binding:profile" in fields else None
        return Write("PUT", f"ports/{self._spell_id(port)}", {"port": fields}, rollback)

    def _create_rules(self, count: int, field: str, value: str) -> Write:
        group, fields = self._choose_item(self._state.groups[-3:]), {"protocol": "tcp", field: value}
        rules = [rule for rule in self._state.rules if rule["security_group_id"].lower() == group["id"]]
        used = {
            (rule["direction"], rule["port_range_min"]) for rule in rules if str(rule[field]).lower() == value.lower()
        }
        variants = [item for item in itertools.product(("ingress", "egress"), PORT_NUMBERS) if item not in used]
        if len(variants) < count:
            raise InapplicableError
        fields["security_group_id"] = group["id"]
        items = [
            self._describe_item(direction=direction, port_range_min=number, port_range_max=number, **fields)
            for direction, number in self._random.sample(variants, count)
        ]
        return self._create_items("security_group_rule", items)

    def _create_ports(self, count: int) -> Write:
        if len(self._state.ports) + count > MAX_PORT_COUNT:
            raise InapplicableError
        items = [
            self._describe_item(network_id=self._network_id, device_owner="compute:nova")
            | {"fixed_ips": [{"ip_address": address}], "security_groups": self._choose_group_ids()}
            | {"binding:host_id": self._random.choice(HOSTS)}
            for address in self._choose_free_addresses(count)
        ]
        return self._create_items("port", items)

    def _change_addresses(self, action: str, is_member: bool) -> Write:
        prefixes = [f"{address}/32" for address in OUTSIDE_ADDRESSES]
        group = self._choose_item(self._state.address_groups)
        addresses = self._choose_items((item for item in prefixes if (item in group["addresses"]) == is_member), 2)
        return Write("PUT", f"address-groups/{self._spell_id(group)}/{action}", {"addresses": addresses})

    def _build_create_group(self) -> Write:
        return self._create_items("security_group", [self._describe_item()])

    def _build_create_groups(self) -> Write:
        return self._create_items("security_group", [self._describe_item(), self._describe_item(stateful=False)])

    def _choose_unused_group(self) -> JsonObject:
        used_ids = {group_id for port in self._state.ports for group_id in port["security_groups"]}
        return self._choose_item(
            it for it in self._state.groups if it["id"] not in used_ids and it["name"] != "default"
        )

    def _build_update_group(self) -> Write:
        group = self._choose_unused_group()
        body = {"security_group": {"stateful": not group["stateful"]}}
        return Write("PUT", f"security-groups/{self._spell_id(group)}", body)

    def _build_delete_group(self) -> Write:
        return Write("DELETE", f"security-groups/{self._spell_id(self._choose_unused_group())}")

    def _build_create_prefix_rules(self) -> Write:
        return self._create_rules(2, "remote_ip_prefix", f"{self._random.choice(OUTSIDE_ADDRESSES)}/32")

    def _build_create_remote_group_rule(self) -> Write:
        return self._create_rules(1, "remote_group_id", self._spell_id(self._choose_item(self._state.groups[-3:])))

    def _build_create_address_group_rule(self) -> Write:
        group = self._choose_item(self._state.address_groups)
        return self._create_rules(1, "remote_address_group_id", self._spell_id(group))

    def _build_delete_rule(self) -> Write:
        used_ids = {group_id for port in self._state.ports for group_id in port["security_groups"]}
        rule = self._choose_item(rule for rule in self._state.rules if rule["security_group_id"] in used_ids)
        return Write("DELETE", f"security-group-rules/{self._spell_id(rule)}")

    def _build_create_address_group(self) -> Write:
        addresses = [f"{address}/32" for address in self._choose_items(OUTSIDE_ADDRESSES, 2)]
        return self._create_items("address_group", [self._describe_item(addresses=addresses)])

    def _build_add_addresses(self) -> Write:
        return self._change_addresses("add_addresses", is_member=False)

    def _build_remove_addresses(self) -> Write:
        return self._change_addresses("remove_addresses", is_member=True)

    def _build_delete_address_group(self) -> Write:
        used_ids = {str(rule["remote_address_group_id"]).lower() for rule in self._state.rules}
        group = self._choose_item(group for group in self._state.address_groups if group["id"] not in used_ids)
        return Write("DELETE", f"address-groups/{self._spell_id(group)}")

    def _build_create_port(self) -> Write:
        return self._create_ports(1)

    def _build_create_ports(self) -> Write:
        return self._create_ports(2)

    def _build_delete_port(self) -> Write:
        port = self._choose_item(self._state.ports if len(self._state.ports) > 2 else [])
        return Write("DELETE", f"ports/{self._spell_id(port)}")

    def _build_replace_groups(self) -> Write:
        return self._update_port(self._choose_secured_port(), {"security_groups": self._choose_group_ids()})

    def _build_replace_address_pairs(self) -> Write:
        pairs = [{"ip_address": address} for address in self._choose_items(OUTSIDE_ADDRESSES[1:], 1)]
        return self._update_port(self._choose_secured_port(), {"allowed_address_pairs": pairs})

    def _build_replace_fixed_address(self) -> Write:
        return self._update_port(
            self._choose_port(), {"fixed_ips": [{"ip_address": self._choose_free_addresses(1)[0]}]}
        )

    def _build_replace_mac(self) -> Write:
        port = self._choose_port(lambda port: port["binding:vif_type"] == "unbound")
        return self._update_port(port, {"mac_address": f"02:00:00:00:00:{next(self._numbers) % 256:02x}"})

    def _build_disable_port(self) -> Write:
        return self._update_port(self._choose_port(lambda port: port["admin_state_up"]), {"admin_state_up": False})

    def _build_enable_port(self) -> Write:
        return self._update_port(self._choose_port(lambda port: not port["admin_state_up"]), {"admin_state_up": True})

    def _build_disable_port_security(self) -> Write:
        fields = {"port_security_enabled": False, "security_groups": [], "allowed_address_pairs": []}
        return self._update_port(self._choose_secured_port(), fields)

    def _build_enable_port_security(self) -> Write:
        port = self._choose_port(lambda port: not port["port_security_enabled"])
        return self._update_port(port, {"port_security_enabled": True, "security_groups": self._choose_group_ids()})

    def _build_set_network_owner(self) -> Write:
        return self._update_port(self._choose_port(), {"device_owner": "network:other"})

    def _build_set_compute_owner(self) -> Write:
        port = self._choose_item(port for port in self._state.ports if port["device_owner"] != "compute:nova")
        return self._update_port(port, {"device_owner": "compute:nova"})

    def _build_move_port(self) -> Write:
        port = self._choose_port()
        host = self._choose_item(self._list_free_hosts(port))
        return self._update_port(port, {"binding:host_id": host, "binding:profile": {}})

    def _build_unbind_port(self) -> Write:
        return self._update_port(self._choose_port(find_bound_host), {"binding:host_id": "", "binding:profile": {}})

    def _build_stage_migration(self) -> Write:
        port = self._choose_port(find_bound_host)
        target = self._choose_item(self._list_hosts(port, "INACTIVE") or self._list_free_hosts(port))
        return self._update_port(port, {"binding:profile": {"migrating_to": target}})

    def _build_roll_back_migration(self) -> Write:
        return self._update_port(self._choose_port(lambda port: port["binding:profile"]), {"binding:profile": {}})

    def _build_create_inactive_binding(self) -> Write:
        port = self._choose_port(lambda port: find_bound_host(port) and not self._list_hosts(port, "INACTIVE"))
        host = port["binding:profile"].get("migrating_to") or self._choose_item(self._list_free_hosts(port))
        return Write("POST", f"ports/{port['id']}/bindings", {"binding": {"host": host}})

    def _build_activate_binding(self) -> Write:
        port = self._choose_port(find_bound_host)
        bindings = self._state.bindings[port["id"]]
        binding = self._choose_item(it for it in bindings if (it["status"], it["vif_type"]) == ("INACTIVE", "tap"))
        return Write("PUT", f"ports/{port['id']}/bindings/{binding['host']}/activate")

    def _build_delete_inactive_binding(self) -> Write:
        bindings = [(port, host) for port in self._state.ports for host in self._list_hosts(port, "INACTIVE")]
        port, host = self._choose_item(bindings)
        return Write("DELETE", f"ports/{port['id']}/bindings/{host}")

    def _build_delete_active_binding(self) -> Write:
        port = self._choose_port(find_bound_host)
        return Write("DELETE", f"ports/{port['id']}/bindings/{port['binding:host_id']}")

    def _build_create_active_binding(self) -> Write:
        port = self._choose_item(port for port in self._state.ports if not self._list_hosts(port, "ACTIVE"))
        body = {"binding": {"host": self._choose_item(self._list_free_hosts(port))}}
        return Write("POST", f"ports/{port['id']}/bindings", body)

    def _build_create_slaac_subnet(self) -> Write:
        if len(self._state.subnets) > 1:
            raise InapplicableError
        fields = {"cidr": "2001:db8::/64", "ip_version": 6, "ipv6_address_mode": "slaac", "ipv6_ra_mode": "slaac"}
        return self._create_items("subnet", [self._describe_item(network_id=self._network_id, **fields)])

    def _build_update_subnet(self) -> Write:
        subnet = self._state.subnets[0]
        return Write("PUT", f"subnets/{subnet['id']}", {"subnet": {"enable_dhcp": not subnet["enable_dhcp"]}})

    def _build_delete_slaac_subnet(self) -> Write:
        return Write("DELETE", f"subnets/{self._spell_id(self._choose_item(self._state.subnets[1:]))}")
