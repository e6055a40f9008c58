"""ClassBench rule files and header traces."""

import ipaddress
import itertools
from collections.abc import Iterable, Sequence
from pathlib import Path
from random import Random

Range = tuple[int, int]
# Inclusive ranges: source, destination, source port, destination port, protocol.
Rule = tuple[Range, Range, Range, Range, Range]
Header = Sequence[int]

ANY_ADDRESS: Range = (0, 2**32 - 1)
ANY_PORT: Range = (0, 65535)
ANY_PROTOCOL: Range = (0, 255)
TCP: Range = (6, 6)
UDP: Range = (17, 17)
ANY_RULE: Rule = (ANY_ADDRESS, ANY_ADDRESS, ANY_PORT, ANY_PORT, ANY_PROTOCOL)


def create_prefix(address: int, length: int) -> Range:
    host_mask = (1 << (32 - length)) - 1
    return (address & ~host_mask, address | host_mask)


def parse_prefix(text: str) -> Range:
    address, length = text.removeprefix("@").split("/")
    return create_prefix(int(ipaddress.IPv4Address(address)), int(length))


def format_prefix(prefix: Range) -> str:
    return f"{ipaddress.IPv4Address(prefix[0])}/{32 - (prefix[1] - prefix[0]).bit_length()}"


def read_rules(path: Path) -> list[Rule]:
    rules = []
    for columns in map(str.split, path.read_text().splitlines()):
        protocol, mask = (int(text, 16) for text in columns[8].split("/"))
        source_ports, destination_ports = ((int(columns[index]), int(columns[index + 2])) for index in (2, 5))
        protocols = (protocol, protocol) if mask else ANY_PROTOCOL
        rules.append((parse_prefix(columns[0]), parse_prefix(columns[1]), source_ports, destination_ports, protocols))
    return rules


def write_rules(path: Path, rules: Iterable[Rule]) -> None:
    with path.open("w") as file:
        for source, destination, source_ports, destination_ports, protocols in rules:
            ports = "\t".join(f"{first} : {last}" for first, last in (source_ports, destination_ports))
            protocol = "0x00/0x00" if protocols == ANY_PROTOCOL else f"0x{protocols[0]:02X}/0xFF"
            file.write(f"@{format_prefix(source)}\t{format_prefix(destination)}\t{ports}\t{protocol}\n")


def write_trace(path: Path, headers: Iterable[Header]) -> None:
    path.write_text("".join(" ".join(map(str, header)) + "\n" for header in headers))


def find_match(rules: Sequence[Rule], header: Header) -> int:
    """Returns the index of the first matching rule, or -1."""
    for index, rule in enumerate(rules):
        if all(first <= value <= last for (first, last), value in zip(rule, header, strict=False)):
            return index
    return -1


def generate_header(random: Random, rule: Rule) -> list[int]:
    return [first + int(random.random() * (last - first + 1)) for first, last in rule]


def generate_uniform_trace(random: Random, rules: Sequence[Rule], header_count: int) -> list[list[int]]:
    """Each header is a random point of a random rule."""
    return [generate_header(random, rule) for rule in random.choices(rules, k=header_count)]


def generate_skewed_trace(random: Random, rules: Sequence[Rule], header_count: int) -> list[list[int]]:
    """Each header is a random point of a rule that is chosen with Zipf popularity."""
    weights = list(itertools.accumulate(1 / rank for rank in range(1, len(rules) + 1)))
    chosen = random.choices(random.sample(rules, len(rules)), cum_weights=weights, k=header_count)
    return [generate_header(random, rule) for rule in chosen]


def generate_miss_trace(random: Random, rules: Sequence[Rule], header_count: int) -> list[list[int]]:
    """Half of the headers are random TCP or UDP packets. The others leave a rule in one random field."""
    headers = generate_uniform_trace(random, rules, header_count)
    for header in headers:
        noise = [*generate_header(random, ANY_RULE)[:4], random.choice((6, 17))]
        for field in range(5) if random.random() < 0.5 else [random.randrange(5)]:
            header[field] = noise[field]
    return headers
