"""Derives traffic and an indexed nftables rule set from converted ClassBench rules, which all allow ingress."""

import ipaddress
import json
import math
import random
import subprocess
from collections import defaultdict
from pathlib import Path

from .cluster import Rule
from .filters import VM_MAC, format_rule_set
from .frames import TCP, UDP, build_frame

PROTOCOL_NUMBERS = {"icmp": 1, "tcp": TCP, "udp": UDP, "icmpv6": 58, "sctp": 132}
# The ranges of source, destination, protocol, source port and destination port.
Box = tuple[range, ...]


def load_rules(binary: Path, classbench_file: Path, rule_count: int, directory: Path) -> list[Rule]:
    """Takes evenly spaced lines, because ClassBench orders rules from specific to general."""
    lines = classbench_file.read_text().splitlines(keepends=True)
    sample_file = directory / "rules"
    sample_file.write_text("".join(lines[index * len(lines) // rule_count] for index in range(rule_count)))
    output = subprocess.check_output([binary, "policy", "convert", "--from", "classbench", sample_file])
    return list(json.loads(output)["policies"][0]["rules"])


def convert_to_box(rule: Rule) -> Box:
    networks = [ipaddress.IPv4Network(rule.get(field, "0.0.0.0/0")) for field in ("source", "destination")]
    ranges = [range(int(network[0]), int(network[-1]) + 1) for network in networks]
    protocol = str(rule.get("protocol", "any"))
    number = None if protocol == "any" else PROTOCOL_NUMBERS.get(protocol) or int(protocol)
    ranges.append(range(256) if number is None else range(number, number + 1))
    for field in ("source_ports", "destination_ports"):
        bounds = str(rule.get(field, "0-65535")).split("-")
        ranges.append(range(int(bounds[0]), int(bounds[-1]) + 1))
    return tuple(ranges)


def generate_frames(boxes: list[Box], flow_count: int) -> list[bytes]:
    """Returns the first packets of distinct flows, each from a uniformly chosen TCP or UDP rule."""
    generator, flows = random.Random(1), dict[tuple[int, ...], None]()
    candidates = [(box, kind) for box in boxes for kind in (TCP, UDP) if kind in box[2]]
    while len(flows) < flow_count:
        box, protocol = generator.choice(candidates)
        source, destination, _, *ports = (generator.choice(values) for values in box)
        is_unicast = all(0 < address >> 24 < 224 and address >> 24 != 127 for address in (source, destination))
        if is_unicast and min(ports) > 0:
            flows[source, destination, *ports, protocol] = None
    return [build_frame(VM_MAC, (flow[0], flow[1]), (flow[2], flow[3]), flow[4]) for flow in flows]


def distribute_into_sets(boxes: list[Box]) -> list[list[Box]]:
    """An interval set refuses an element whose first or last point it already holds, so some need further sets."""
    sets: list[list[Box]] = []
    # The sizes of the two prefixes, then their numbers, lead to each placed box with the index of its set.
    placed = defaultdict[tuple[int, int], dict[tuple[int, int], list[tuple[Box, int]]]](dict)
    for box in sorted(
        set(boxes), key=lambda box: (math.prod(map(len, box)), [(values[0], values[-1]) for values in box])
    ):
        conflicts = {
            set_index
            for point in ([values[0] for values in box], [values[-1] for values in box])
            for sizes, buckets in placed.items()
            for other, set_index in buckets.get((point[0] // sizes[0], point[1] // sizes[1]), ())
            if all(value in values for value, values in zip(point, other, strict=True))
        }
        set_index = min(set(range(len(sets) + 1)) - conflicts)
        sets += [[]] * (set_index == len(sets))
        sets[set_index].append(box)
        key = (box[0][0] // len(box[0]), box[1][0] // len(box[1]))
        placed[len(box[0]), len(box[1])].setdefault(key, []).append((box, set_index))
    return sets


def format_element(box: Box) -> str:
    addresses = [f"{ipaddress.IPv4Address(values[0])}/{33 - len(values).bit_length()}" for values in box[:2]]
    return " . ".join(
        addresses + [f"{values[0]}-{values[-1]}" if len(values) > 1 else str(values[0]) for values in box[2:]]
    )


def format_indexed_rule_set(boxes: list[Box]) -> str:
    """Returns the rules as concatenated interval sets. This ignores priorities, so it suits only allow lists."""
    key_type = "ipv4_addr . ipv4_addr . inet_proto . inet_service . inet_service"
    key = "ip saddr . ip daddr . ip protocol . th sport . th dport"
    sets = distribute_into_sets(boxes)
    element_lists = [", ".join(map(format_element, members)) for members in sets]
    declarations = [
        f"set rules{index} {{ type {key_type}; flags interval; elements = {{ {elements} }} }}"
        for index, elements in enumerate(element_lists)
    ]
    return format_rule_set([f"{key} @rules{index} accept" for index in range(len(sets))], [], "\n".join(declarations))
