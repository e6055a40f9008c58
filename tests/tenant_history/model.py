"""A sequential model of the API and of the verdicts."""

import collections

from tenant_history.objects import get_owner, parse_rule


class Record:
    """One version of a policy or a set. `previous` is the version before it."""

    def __init__(self, content, version, previous):
        self.content, self.version, self.previous, self.index = content, version, previous, None
        self.references = {rule[5] for rule in content.values() if rule[5]} if isinstance(content, dict) else set()

    def list_rules(self, direction, port):
        if self.index is None:
            self.index = collections.defaultdict(list)
            for rule in sorted(
                self.content.values(),
                key=lambda rule: (rule[1], ["deny", "allow", "allow-stateless", "pass"].index(rule[3])),
            ):
                self.index[rule[2], rule[4]].append(rule)
        return self.index.get((direction, port), ())

    def list_history(self):
        record = self
        while record:
            yield record
            record = record.previous


Vm = collections.namedtuple("Vm", "tenant policies operator_policies addresses nics version created")
Value = collections.namedtuple("Value", "content version")
EMPTY = Value((), 0)


class Refusal(Exception):
    pass


def list_dependencies(state, vm):
    """A state maps ("policy" | "set" | "vm", id), ("group", policy, tenant) and "fleet" to values that have a `version`."""
    spec = state["vm", vm]
    keys = [("policy", name) for name in state["fleet"].content + spec.operator_policies + spec.policies]
    named = {
        reference if reference[0] == "set" else (*reference, spec.tenant)
        for key in keys
        for reference in state[key].references
    }
    return [("vm", vm), "fleet", *keys, *named]


def get_vm_version(state, vm):
    return max(state.get(key, EMPTY).version for key in list_dependencies(state, vm)) if ("vm", vm) in state else 0


def select_action(state, vm, direction, remote, port):
    spec = state["vm", vm]
    for tier in (state["fleet"].content, spec.operator_policies, spec.policies):
        rules = (rule for name in tier for rule in state["policy", name].list_rules(direction, port))
        get_members = lambda reference: (
            state.get(reference if reference[0] == "set" else (*reference, spec.tenant), EMPTY).content
        )
        rule = next((rule for rule in rules if not rule[5] or remote in get_members(rule[5])), None)
        if rule and rule[3] != "pass":
            return rule[3]
    return None


def apply_write(old, write, revision):
    """Returns (new state, the version that a no-op answers with). Raises Refusal with the applicable statuses."""
    state, statuses, body, method = dict(old), set(), write["body"], write["method"]
    _, _, collection, name, suffix = (write["path"].split("/", 4) + [None, None])[:5]
    key = {
        "policies": ("policy", name),
        "address-sets": ("set", name),
        "vms": ("vm", name),
        "fleet-policies": "fleet",
    }.get(collection)
    version = get_vm_version(old, name) if collection == "vms" else old.get(key, EMPTY).version
    if write["if_match"] not in (None, version):
        statuses.add(412)

    def store_content(key, content):
        if key not in state or state[key].content != content:
            state[key] = Record(content, revision, state.get(key))

    parse_rules = lambda rules: {rule["id"]: parse_rule(rule) for rule in rules}

    def edit_vm(vm, fields, may_create):
        current = state.get(("vm", vm))
        if not current and not may_create or write["tenant"] and current.tenant != write["tenant"]:
            return statuses.add(404)
        spec = current or Vm(None, (), (), (), (), revision, revision)
        if write["tenant"] and any(
            get_owner(name) != write["tenant"] and name not in spec.policies for name in fields["policies"]
        ):
            statuses.add(403)
        nics = (
            tuple((nic["id"], tuple(nic["addresses"])) for nic in fields["additional_nics"])
            if "additional_nics" in fields
            else spec.nics
        )
        # A VM that changes its tenant inherits no list with a policy of the former one.
        if fields.get("tenant", spec.tenant) != spec.tenant and spec.tenant in map(get_owner, spec.policies):
            spec = spec._replace(policies=())
        spec = spec._replace(
            tenant=fields.get("tenant", spec.tenant),
            nics=nics,
            **{name: tuple(fields[name]) for name in ("policies", "operator_policies", "addresses") if name in fields},
        )
        if spec != current:
            state["vm", vm] = spec._replace(version=revision)

    if collection == "bulk":
        if any(
            old.get(("policy", item["id"]), EMPTY).version != item["version"]
            for item in body.get("expected_policies", [])
        ):
            statuses.add(412)
        if any(get_vm_version(old, item["id"]) != item["version"] for item in body.get("expected_vms", [])):
            statuses.add(412)
        for item in body.get("address_sets", []):
            store_content(("set", item["id"]), frozenset(item["addresses"]))
        for item in body.get("policies", []):
            store_content(("policy", item["id"]), parse_rules(item["rules"]))
        for item in body.get("vms", []):
            edit_vm(item["id"], item, True)
        for item in body.get("vm_patches", []):
            edit_vm(item["id"], item["patch"], False)
    elif collection == "fleet-policies":
        if tuple(body["policies"]) != old["fleet"].content:
            state["fleet"] = Value(tuple(body["policies"]), revision)
    elif collection == "vms" and not suffix and method != "DELETE":
        edit_vm(name, body, method == "PUT")
    elif method == "PUT":
        store_content(key, parse_rules(body["rules"]) if collection == "policies" else frozenset(body["addresses"]))
    elif key not in old:
        statuses.add(404)
    elif method == "DELETE":
        del state[key]
    elif suffix == "rollback":
        target = next((record for record in old[key].list_history() if record.version == body["version"]), None)
        store_content(key, target.content) if target else statuses.add(404)
    elif collection != "vms":
        content, removed = old[key].content, set(body.get("remove", []))
        if (
            not removed <= set(content)
            or collection == "policies"
            and any(rule["id"] in content and rule["id"] not in removed for rule in body.get("add", []))
        ):
            statuses.update([422, 409])
        elif collection == "policies":
            store_content(
                key,
                {
                    **{name: rule for name, rule in content.items() if name not in removed},
                    **parse_rules(body.get("add", [])),
                },
            )
        else:
            store_content(key, content - removed | set(body["add"] if "add" in body else []))
    specs = [value for value in state.values() if isinstance(value, Vm)]
    required = {
        ("policy", name)
        for name in sum((spec.policies + spec.operator_policies for spec in specs), state["fleet"].content)
    }
    required |= {
        ("policy" if kind == "group" else kind, name)
        for value in state.values()
        if isinstance(value, Record)
        for kind, name in value.references
    }
    if not required <= state.keys():
        statuses.add(409 if method == "DELETE" else 422)
    if write["tenant"] and collection == "address-sets":
        operator_policies = sum((spec.operator_policies for spec in specs), state["fleet"].content)
        if any(key in state["policy", name].references for name in operator_policies):
            statuses.add(403)
    if statuses:
        raise Refusal(statuses)
    groups = collections.defaultdict(set, {key: set() for key in state if key[0] == "group"})
    for spec in specs:
        for name in spec.policies + spec.operator_policies:
            groups["group", name, spec.tenant].update(spec.addresses, *[addresses for _, addresses in spec.nics])
    state.update(
        {
            key: Value(members, revision)
            for key, members in groups.items()
            if members != state.get(key, Value(set(), 0)).content
        }
    )
    return state, old.get(key, EMPTY).version
