"""A client and a VM namespace, joined through an agent, through nftables or through a plain bridge."""

from dataclasses import dataclass

from .cluster import Cluster, Host, Rule
from .namespaces import Argument, Namespace, Testbed

VM_ID, VM_MAC = "vm", "52:54:00:00:00:05"
VM_ADDRESSES = {4: "10.0.0.5", 6: "fd00::5"}
CLIENT_ADDRESSES = {4: "10.0.0.1", 6: "fd00::1"}
# The mark of frames that the VM sent. Under br_netfilter, the inet family sees only the bridge's name.
EGRESS_MARK = 1
RULE_SET_TEMPLATE = """
table bridge direction {{
    chain prerouting {{
        type filter hook prerouting priority -300;
        iifname "tap0" meta mark set {egress_mark}
    }}
}}
table inet firewall {{
    {declarations}
    chain ingress_rules {{
        {ingress}
    }}
    chain egress_rules {{
        {egress}
    }}
    chain forward {{
        type filter hook forward priority 0; policy drop;
        ct state established,related accept
        icmpv6 type {{ nd-neighbor-solicit, nd-neighbor-advert, mld2-listener-report }} accept
        meta mark {egress_mark} goto egress_rules
        goto ingress_rules
    }}
}}
"""


@dataclass(frozen=True)
class FilteredLink:
    client: Namespace
    host: Namespace
    vm: Namespace


def create_link(testbed: Testbed, label: str, host: Namespace) -> FilteredLink:
    """Leaves the host's interfaces `uplink` and `tap0` unconnected."""
    client, vm = testbed.create_namespace(f"{label}-client"), testbed.create_namespace(f"{label}-vm")
    for namespace, host_interface, addresses in ((client, "uplink", CLIENT_ADDRESSES), (vm, "tap0", VM_ADDRESSES)):
        namespace.connect_namespace("eth0", host, host_interface)
        namespace.run_ip(f"address add {addresses[4]}/24 dev eth0", f"address add {addresses[6]}/64 dev eth0")
    vm.run_ip(f"link set eth0 address {VM_MAC}")
    return FilteredLink(client, host, vm)


def create_agent_link(cluster: Cluster, rules: list[Rule], *launcher: Argument) -> tuple[FilteredLink, Host]:
    host = cluster.add_host(*launcher)
    link = create_link(cluster.testbed, "agent", host.namespace)
    cluster.create_vm(VM_ID, host, rules, VM_MAC, list(VM_ADDRESSES.values()))
    host.run_local_command("port", "attach", VM_ID, "--tap", "tap0", "--uplink", "uplink")
    return link, host


def declare_every_ipv4_address(cluster: Cluster) -> None:
    """A port drops ingress frames for an address that its VM lacks, and ClassBench rules name arbitrary ones."""
    cluster.call_api("PATCH", f"vms/{VM_ID}", {"addresses": ["0.0.0.0/0", VM_ADDRESSES[6]]})


def create_bridge_link(testbed: Testbed, label: str, rule_set: str | None = None) -> FilteredLink:
    link = create_link(testbed, label, testbed.create_namespace(label))
    link.host.run_ip(
        "link add bridge up type bridge mcast_snooping 0",
        "link set uplink master bridge",
        "link set tap0 master bridge",
    )
    for table in ("iptables", "ip6tables"):
        link.host.run_command("sysctl", f"net.bridge.bridge-nf-call-{table}={int(rule_set is not None)}")
    if rule_set is not None:
        rule_file = testbed.directory / f"{label}.nft"
        rule_file.write_text(rule_set)
        link.host.run_command("nft", "--file", rule_file)
    return link


def translate_rule(rule: Rule) -> str:
    protocol = str(rule.get("protocol", "any"))
    matches = [] if protocol == "any" else [f"meta l4proto {protocol.replace('icmpv6', '58')}"]
    for field, selector in (("source", "saddr"), ("destination", "daddr")):
        if field in rule:
            matches.append(f"{'ip6' if ':' in str(rule[field]) else 'ip'} {selector} {rule[field]}")
    selectors = {
        "source_ports": "th sport",
        "destination_ports": "th dport",
        "icmp_type": f"{protocol} type",
        "icmp_code": f"{protocol} code",
    }
    matches += [f"{selector} {rule[field]}" for field, selector in selectors.items() if field in rule]
    return " ".join([*matches, {"allow": "accept", "deny": "drop"}[str(rule["action"])]])


def format_rule_set(ingress: list[str], egress: list[str], declarations: str = "") -> str:
    return RULE_SET_TEMPLATE.format(
        egress_mark=EGRESS_MARK, declarations=declarations, ingress="\n".join(ingress), egress="\n".join(egress)
    )


def translate_rules(rules: list[Rule]) -> str:
    """Returns the nftables rule set that is equivalent to a policy without stateless rules."""
    ordered = sorted(rules, key=lambda rule: (int(rule["priority"]), rule["action"] != "deny"))
    ingress, egress = (
        [translate_rule(rule) for rule in ordered if rule["direction"] == name] for name in ("ingress", "egress")
    )
    return format_rule_set(ingress, egress)
