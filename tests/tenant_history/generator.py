"""Draws random writes."""

from driver.addresses import VM_MAC
from tenant_history.objects import (
    ADDRESS_POOL,
    EGRESS_PORTS,
    FILLER_PORT,
    INGRESS_PORTS,
    OPERATOR_POLICIES,
    OPERATOR_SETS,
    REMOTE_ADDRESSES,
    TENANTS,
    get_owner,
    get_vm_address,
    list_policies,
    list_sets,
)


class WriteGenerator:
    def __init__(self, state):
        self.state, self.random = state, state.random

    def build_rule(self, policy, rule_id, may_reference=True):
        choose, owner = self.random.choice, get_owner(policy)
        direction = choose(["ingress", "ingress", "egress"])
        actions = ["allow"] * 5 + ["deny", "deny", "allow-stateless"] if owner else ["allow", "deny", "pass", "pass"]
        rule = {
            "id": rule_id,
            "priority": self.random.randrange(4),
            "direction": direction,
            "action": choose(actions),
            "protocol": "udp",
            "destination_ports": str(choose(INGRESS_PORTS if direction == "ingress" else EGRESS_PORTS)),
        }
        side, draw = "source" if direction == "ingress" else "destination", self.random.random() if may_reference else 1
        if draw < 0.3:
            rule[f"{side}_set"] = self.state.choose_skewed(list_sets(owner) if owner else OPERATOR_SETS + ["t1.s0"])
        elif draw < (0.6 if owner else 0.95):
            rule[f"{side}_group"] = self.state.choose_skewed(
                list_policies(owner) if owner else ["op0", "t0.p1", "t1.p0", "op1"]
            )
        return rule

    def build_filler(self, count, start=0):
        variant = self.random.randrange(3)
        return [
            {
                "id": f"f{index}",
                "priority": variant,
                "direction": "ingress",
                "action": "allow" if (index + variant) % 3 else "deny",
                "protocol": "udp",
                "destination_ports": str(FILLER_PORT + index),
            }
            for index in range(start, start + count)
        ]

    def build_rules(self, policy, may_reference=True):
        indexes = self.random.sample(
            range(6),
            self.random.randrange(2 if get_owner(policy) is None else 1, 4 if get_owner(policy) is None else 7),
        )
        filler_count = self.random.choice(
            {"t0.p1": [2600, 2600, 1100, 0], "t1.p2": [0, 0, 2100], "op1": [0, 0, 0, 2100]}.get(policy, [0])
        )
        return [self.build_rule(policy, f"r{index}", may_reference) for index in indexes] + self.build_filler(
            filler_count * self.state.options.scale
        )

    def build_addresses(self, name):
        filler_count, variant = (
            self.random.choice([17000, 5000, 0]) if name in ("t0.s1", "os1") else 0,
            self.random.randrange(2),
        )
        return self.random.sample(REMOTE_ADDRESSES, self.random.randrange(9)) + [
            f"172.{16 + variant}.{index >> 8}.{index & 255}" for index in range(filler_count)
        ]

    def build_vm_fields(self, vm, role, is_complete):
        sample, tenant = self.random.sample, self.state.vm_tenants[vm]
        if role != "tenant" and self.random.random() < 0.05:
            tenant = self.state.vm_tenants[vm] = self.state.choose_skewed(TENANTS)
        fields = {
            "policies": list(
                dict.fromkeys(self.state.choose_skewed(list_policies(tenant)) for _ in range(self.random.randrange(4)))
            )
        }
        if role != "tenant":
            pool = sample(ADDRESS_POOL, 3)
            fields.update(
                tenant=tenant,
                mac=VM_MAC,
                addresses=[get_vm_address(vm)] + pool[: self.random.randrange(2)],
                additional_nics=[
                    {"id": f"eth{index}", "addresses": [pool[index]]}
                    for index in range(1, self.random.choice([1, 1, 2, 3]))
                ],
            )
        if role == "operator" and self.random.random() < 0.6:
            fields["operator_policies"] = sample(OPERATOR_POLICIES, self.random.choice([0, 0, 1, 2]))
        return (
            fields
            if is_complete
            else {name: fields[name] for name in sample(list(fields), self.random.randint(1, min(2, len(fields))))}
        )

    def build_write(self, caller):
        """Returns (method, path, body) of a write that the caller's role may send."""
        role, draw, choose = caller["role"], self.random.random(), self.random.choice
        tenant = caller["tenant"] or self.state.choose_skewed([None, *TENANTS])
        if role != "tenant" and self.random.random() < 0.25:
            vms = self.random.sample(self.state.vms, self.random.randrange(5))
            body = {
                "vms": [{"id": vm, **self.build_vm_fields(vm, role, True)} for vm in vms[3:]],
                "vm_patches": [{"id": vm, "patch": self.build_vm_fields(vm, role, False)} for vm in vms[:3]],
            }
            if role == "operator":
                policies = self.random.sample(
                    list_policies(tenant) if tenant else OPERATOR_POLICIES, self.random.randrange(3)
                )
                body["policies"] = [{"id": name, "rules": self.build_rules(name)} for name in policies]
                sets = self.random.sample(list_sets(tenant) if tenant else OPERATOR_SETS, self.random.randrange(2))
                body["address_sets"] = [{"id": name, "addresses": self.build_addresses(name)} for name in sets]
                if policies and draw < 0.3:
                    body["expected_policies"] = [
                        {"id": policies[0], "version": self.state.versions[f"/v1/policies/{policies[0]}"][-1]}
                    ]
            if vms and draw > 0.8:
                body["expected_vms"] = [{"id": vms[0], "version": self.state.versions[f"/v1/vms/{vms[0]}"][-1]}]
            return "POST", "/v1/bulk", body
        if role == "orchestrator" or draw < 0.2:
            own_vms = [
                vm
                for vm in self.state.vms
                if role != "tenant" or self.state.vm_tenants[vm] == tenant or self.random.random() < 0.02
            ]
            vm, is_complete = (
                self.state.choose_skewed(own_vms or self.state.vms),
                role != "tenant" and self.random.random() < 0.3,
            )
            return "PUT" if is_complete else "PATCH", f"/v1/vms/{vm}", self.build_vm_fields(vm, role, is_complete)
        if role == "operator" and draw < 0.27:
            return (
                "PUT",
                "/v1/fleet-policies",
                {"policies": self.random.sample(OPERATOR_POLICIES, choose([0, 0, 1, 2]))},
            )
        is_policy = self.random.random() < 0.65
        names = (
            (list_policies(tenant) if tenant else OPERATOR_POLICIES)
            if is_policy
            else (list_sets(tenant) if tenant else OPERATOR_SETS)
        )
        name, draw = self.state.choose_skewed(names), self.random.random()
        if draw < 0.12:
            return "DELETE", f"/v1/{'policies' if is_policy else 'address-sets'}/{choose(names[-2:])}", None
        path = f"/v1/{'policies' if is_policy else 'address-sets'}/{name}"
        if draw < 0.22:
            return "POST", f"{path}/rollback", {"version": choose(self.state.versions[path])}
        if draw < 0.45:
            return (
                "PUT",
                path,
                {"rules": self.build_rules(name)} if is_policy else {"addresses": self.build_addresses(name)},
            )
        if not is_policy:
            added, removed = self.random.sample(REMOTE_ADDRESSES, 2)
            return (
                "PATCH",
                path,
                choose([{"add": [added]}, {"remove": [removed]}, {"add": [added], "remove": [removed]}]),
            )
        if name == "t0.p1" and draw < 0.65:
            rules = self.build_filler(choose([20, 250, 400, 600]), self.random.randrange(400))
            return "PATCH", path, {"remove": [rule["id"] for rule in rules], "add": rules}
        rule = self.build_rule(name, f"r{self.random.randrange(6)}")
        return (
            "PATCH",
            path,
            choose(
                [
                    {"add": [rule]},
                    {"remove": [rule["id"]]},
                    {"add": [rule], "remove": [rule["id"]]},
                    {"add": [rule], "remove": [rule["id"]]},
                ]
            ),
        )
