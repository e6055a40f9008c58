"""What a heavy tenant does. Each load sends as fast as its tenant's default quota admits."""

import functools
import ipaddress
import itertools
import json
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from testbed.cluster import Rule, create_rule
from testbed.dev_cluster import ApiConnection

PROBED_PORT = 443
BASE_RULE = create_rule("base", "ingress", "udp", "allow-stateless", priority=0, destination_ports=str(PROBED_PORT))
MAX_RULE_COUNT = 100_000
# A VM has up to 16 policies, and one of them is `base`.
ATTACHED_POLICY_COUNT = 15
# The method, path and body.
Request = tuple[str, str, bytes | None]


@dataclass(frozen=True)
class Tenant:
    """Owns the VM `id`, and the policies `id.base` and `id.main`, which are attached to it."""

    id: str
    token: str
    family: str

    @property
    def policy_path(self) -> str:
        return f"/v1/policies/{self.id}.main"


# Prepares the tenant's policies with an operator's connection, and returns the requests of each concurrent sender.
Load = Callable[[ApiConnection, Tenant], list[Iterator[Request]]]


def encode_json(value: object) -> bytes:
    return json.dumps(value, separators=(",", ":")).encode()


def generate_rules(count: int, seed: int, family: str, first_index: int = 0) -> list[Rule]:
    """IPv4 rules are a blocklist. IPv6 rules have overlapping prefixes and port ranges, which are slowest to index."""
    generator = random.Random(seed)

    def format_ipv6_prefix() -> str:
        return str(
            ipaddress.IPv6Network((0x2001 << 112 | generator.getrandbits(112), generator.randint(16, 64)), False)
        )

    def generate_fields() -> Rule:
        low, high = sorted(generator.randrange(1024, 65536) for _ in range(2))
        if family == "ipv6":
            return {
                "source": format_ipv6_prefix(),
                "destination": format_ipv6_prefix(),
                "source_ports": f"{low}-{high}",
            }
        network = ipaddress.IPv4Network((generator.randrange(11 << 24, 99 << 24), generator.choice((24, 32))), False)
        return {"source": str(network), "destination_ports": str(low)}

    return [
        create_rule(f"r{index}", "ingress", "tcp", generator.choice(("allow", "deny")))
        | {"priority": generator.randrange(1, 1 << 20)}
        | generate_fields()
        for index in range(first_index, first_index + count)
    ]


@functools.cache
def encode_policy(rule_count: int, seed: int, family: str) -> bytes:
    return encode_json({"rules": generate_rules(rule_count, seed, family)})


@functools.cache
def encode_edit(rule_count: int, seed: int, family: str) -> bytes:
    """Returns a patch that replaces `rule_count` adjacent rules of a policy with `MAX_RULE_COUNT` rules."""
    first_index = random.Random(seed % 32).randrange(MAX_RULE_COUNT - rule_count)
    rules = generate_rules(rule_count, seed, family, first_index)
    return encode_json({"remove": [rule["id"] for rule in rules], "add": rules})


def replace_policy(rule_count: int, _api: ApiConnection, tenant: Tenant) -> list[Iterator[Request]]:
    bodies = [encode_policy(rule_count, seed, tenant.family) for seed in (1, 2)]
    return [(("PUT", tenant.policy_path, body) for body in itertools.cycle(bodies))]


def upload_policies(_api: ApiConnection, tenant: Tenant) -> list[Iterator[Request]]:
    """Creates and deletes four unattached policies at once."""
    body = encode_policy(MAX_RULE_COUNT, 1, tenant.family)
    paths = [f"{tenant.policy_path}-{index}" for index in range(4)]
    return [itertools.cycle([("PUT", path, body), ("DELETE", path, None)]) for path in paths]


def edit_policy(rule_count: int, api: ApiConnection, tenant: Tenant) -> list[Iterator[Request]]:
    api.call("PUT", tenant.policy_path, encode_policy(MAX_RULE_COUNT, 1, tenant.family))
    bodies = [encode_edit(rule_count, seed, tenant.family) for seed in range(100, 164)]
    return [(("PATCH", tenant.policy_path, body) for body in itertools.cycle(bodies[start::4])) for start in range(4)]


def roll_back_policy(api: ApiConnection, tenant: Tenant) -> list[Iterator[Request]]:
    for seed in (1, 2):
        api.call("PUT", tenant.policy_path, encode_policy(MAX_RULE_COUNT, seed, tenant.family))

    def generate_requests() -> Iterator[Request]:
        # The sender is a process of its own, and opens the connection again.
        api.connection.close()
        while True:
            previous = api.call("GET", f"{tenant.policy_path}/history")["versions"][1]
            yield "POST", f"{tenant.policy_path}/rollback", encode_json({"version": previous["version"]})

    return [generate_requests()]


def read_policy(api: ApiConnection, tenant: Tenant) -> list[Iterator[Request]]:
    api.call("PUT", tenant.policy_path, encode_policy(MAX_RULE_COUNT, 1, tenant.family))
    return [itertools.repeat(("GET", tenant.policy_path, None)) for _ in range(2)]


def attach_policies(rule_count: int, api: ApiConnection, tenant: Tenant) -> list[Iterator[Request]]:
    policies = [f"{tenant.id}.extra-{index}" for index in range(ATTACHED_POLICY_COUNT)]
    for policy in policies:
        api.call("PUT", f"/v1/policies/{policy}", encode_policy(rule_count, 1, tenant.family))
    bodies = [encode_json({"policies": [f"{tenant.id}.base", *attached]}) for attached in (policies, [])]
    return [(("PATCH", f"/v1/vms/{tenant.id}", body) for body in itertools.cycle(bodies))]


LOADS: dict[str, Load] = {
    "replace-20k": functools.partial(replace_policy, 20_000),
    "replace-100k": functools.partial(replace_policy, MAX_RULE_COUNT),
    "upload": upload_policies,
    "rollback": roll_back_policy,
    "read": read_policy,
    "edit-1": functools.partial(edit_policy, 1),
    "edit-100": functools.partial(edit_policy, 100),
    "edit-500": functools.partial(edit_policy, 500),
    "attach-2k": functools.partial(attach_policies, 2_000),
    "attach-100k": functools.partial(attach_policies, MAX_RULE_COUNT),
}
# The load of each heavy tenant.
CASES: dict[str, list[str]] = {
    "idle": [],
    **{name: [name] for name in LOADS},
    "six-writers": ["replace-100k", "upload", "rollback"] * 2,
    "six-mixed": ["replace-100k", "upload", "rollback", "read", "edit-500", "attach-100k"],
}
