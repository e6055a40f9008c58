"""The tenants, objects, addresses and ports of the load."""

TENANTS = ["t0", "t1", "t2"]
OPERATOR_POLICIES, OPERATOR_SETS = ["op0", "op1", "op2"], ["os0", "os1"]
ADDRESS_POOL = [f"10.1.0.{index}" for index in range(1, 9)]
REMOTE_ADDRESSES = ADDRESS_POOL + ["10.0.0.1", "10.0.0.2", "10.0.0.4", "203.0.113.1", "203.0.113.2"]
INGRESS_PORTS, EGRESS_PORTS, FILLER_PORT = [1000, 1001, 1002], [2000, 2001], 20000
INFINITY = float("inf")


def list_policies(tenant):
    return [f"{tenant}.p{index}" for index in range(5)]


def list_sets(tenant):
    return [f"{tenant}.s{index}" for index in range(3)]


def get_vm_address(vm):
    return f"10.0.0.{int(vm[2:]) + 1}"


def get_owner(name):
    return name.split(".")[0] if "." in name else None


def strip_length(addresses):
    return tuple(address.removesuffix("/32") for address in addresses)


def parse_rule(rule):
    """Returns (id, priority, direction, action, port, reference). The reference restricts the remote address."""
    side = "source" if rule["direction"] == "ingress" else "destination"
    reference = next(((kind, rule[f"{side}_{kind}"]) for kind in ("set", "group") if f"{side}_{kind}" in rule), None)
    return rule["id"], rule["priority"], rule["direction"], rule["action"], int(rule["destination_ports"]), reference
