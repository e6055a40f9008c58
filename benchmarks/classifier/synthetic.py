"""Generators of cloud-shaped and hostile rule sets. Each returns one rule per call."""

from collections.abc import Callable
from random import Random

from rules import ANY_ADDRESS, ANY_PORT, ANY_PROTOCOL, TCP, UDP, Range, Rule, create_prefix

RuleGenerator = Callable[[Random], Rule]

SERVICE_PORTS = (443, 80, 22, 8080, 3306, 5432, 53, 6379, 3389, 9090, 8443, 27017, 9200, 123, 25, 2049, 5672, 11211)
SERVICE_RANGES = (ANY_PORT, (1024, 65535), (30000, 32767), (8000, 8999), (49152, 65535), (0, 1023))
PRIVATE_NETWORK = 10 << 24


def generate_prefix(random: Random, length: int) -> Range:
    return create_prefix(random.getrandbits(32), length)


def generate_range(random: Random) -> Range:
    first, last = sorted((random.getrandbits(16), random.getrandbits(16)))
    return (first, last)


def generate_narrow_range(random: Random, max_width: int) -> Range:
    first = random.randrange(65536 - max_width)
    return (first, first + random.randrange(max_width))


def generate_service(random: Random) -> tuple[Range, Range]:
    """Returns the destination ports and the protocol."""
    kind = random.random()
    if kind < 0.06:
        return ANY_PORT, random.choice((ANY_PROTOCOL, (1, 1)))
    if kind < 0.16:
        ports = random.choice(SERVICE_RANGES)
    elif kind < 0.22:
        ports = generate_narrow_range(random, 200)
    else:
        is_common = kind < 0.85
        port = SERVICE_PORTS[int(len(SERVICE_PORTS) * random.random() ** 2)] if is_common else random.getrandbits(16)
        ports = (port, port)
    return ports, TCP if random.random() < 0.85 else UDP


def generate_security_group_rule(random: Random) -> Rule:
    """A remote network and a service. The local address is not restricted."""
    length = random.choices((32, 28, 27, 26, 24, 22, 20, 16, 8, 0), (500, 40, 20, 30, 250, 40, 40, 70, 5, 5))[0]
    address = PRIVATE_NETWORK | random.getrandbits(22) if random.random() < 0.6 else random.getrandbits(32)
    return (create_prefix(address, length), ANY_ADDRESS, ANY_PORT, *generate_service(random))


def generate_microsegment_rule(random: Random) -> Rule:
    """Pairs of hosts and subnets in one /16."""
    source, destination = (
        create_prefix(PRIVATE_NETWORK | random.getrandbits(6) << 8 | random.getrandbits(5), length)
        for length in random.choices((32, 28, 24, 16), (75, 5, 19, 1), k=2)
    )
    return (source, destination, ANY_PORT, *generate_service(random))


def generate_blocklist_rule(random: Random) -> Rule:
    """Remote networks of many lengths, and a few security group rules."""
    if random.random() < 0.05:
        return generate_security_group_rule(random)
    length = random.choice((32, 24, random.randint(12, 32)))
    return (generate_prefix(random, length), ANY_ADDRESS, ANY_PORT, ANY_PORT, ANY_PROTOCOL)


def generate_network_acl_rule(random: Random) -> Rule:
    """Stateless rules between subnets: each is the request or the reply direction of a service."""
    client, server = (
        create_prefix(PRIVATE_NETWORK | random.getrandbits(20) << 4, random.choice((16, 19, 20, 22, 24, 24, 26, 28)))
        for _ in range(2)
    )
    ports, protocols = generate_service(random)
    client_ports = ANY_PORT if ports == ANY_PORT else (1024, 65535)
    if random.random() < 0.5:
        return (client, server, client_ports, ports, protocols)
    return (server, client, ports, client_ports, protocols)


def generate_prefix_pair_rule(random: Random) -> Rule:
    """All 33 x 33 pairs of prefix lengths."""
    source, destination = (generate_prefix(random, random.randint(0, 32)) for _ in range(2))
    return (source, destination, ANY_PORT, generate_narrow_range(random, 1), TCP)


def generate_port_overlap_rule(random: Random) -> Rule:
    """Only overlapping port ranges differ."""
    return (ANY_ADDRESS, ANY_ADDRESS, generate_range(random), generate_range(random), TCP)


def generate_nested_rule(random: Random) -> Rule:
    """Prefixes of four addresses, at every length."""
    addresses = (0x0A141E28, 0x0A14C803, 0xC0A80101, 0xAC10FE07)
    source, destination = (create_prefix(random.choice(addresses), random.randint(1, 32)) for _ in range(2))
    return (source, destination, ANY_PORT, generate_range(random), TCP)


def generate_midpoint_rule(random: Random) -> Rule:
    """Every port range spans 32767-32768, so its ports share no leading bit."""
    source, destination = ((random.randint(0, 32767), random.randint(32768, 65535)) for _ in range(2))
    return (ANY_ADDRESS, ANY_ADDRESS, source, destination, TCP)


def generate_single_field_rule(random: Random) -> Rule:
    """Narrow in one field only."""
    ranges = [ANY_ADDRESS, ANY_ADDRESS, ANY_PORT, ANY_PORT]
    field = random.randrange(4)
    ranges[field] = generate_prefix(random, 32) if field < 2 else generate_narrow_range(random, 1)
    return (ranges[0], ranges[1], ranges[2], ranges[3], TCP)


def generate_sparse_overlap_rule(random: Random) -> Rule:
    """Wide in every field, but rarely shadowed, so matches are spread over all priorities."""
    source, destination = (generate_prefix(random, random.randint(1, 6)) for _ in range(2))
    return (source, destination, generate_narrow_range(random, 16384), generate_narrow_range(random, 16384), TCP)


def generate_port_grid_rule(random: Random) -> Rule:
    """Small port rectangles at unaligned positions."""
    return (ANY_ADDRESS, ANY_ADDRESS, generate_narrow_range(random, 900), generate_narrow_range(random, 900), TCP)


def generate_port_stripe_rule(random: Random) -> Rule:
    """Narrow in one port and wide in the other, under one pair of hosts."""
    source, destination = random.sample((generate_narrow_range(random, 8), generate_range(random)), 2)
    return (create_prefix(0x0A000001, 32), create_prefix(0x0A000002, 32), source, destination, TCP)


def generate_hot_bucket_rule(random: Random) -> Rule:
    """A hundred address pairs, each with hundreds of overlapping port ranges."""
    source, destination = (create_prefix(PRIVATE_NETWORK | random.randrange(10) << 8, 24) for _ in range(2))
    return (source, destination, generate_range(random), generate_range(random), random.choice((TCP, UDP)))


def generate_random_rule(random: Random) -> Rule:
    """Every field has a random position and a random scale."""
    source, destination = (generate_prefix(random, random.randint(0, 32)) for _ in range(2))
    ports = [generate_narrow_range(random, 2 ** random.randint(0, 16) - 1 or 1) for _ in range(2)]
    return (source, destination, ports[0], ports[1], random.choice((TCP, UDP, ANY_PROTOCOL)))


def generate_diagonal_rule(random: Random) -> Rule:
    """Port squares along the diagonal, under short nested prefixes."""
    ports = generate_narrow_range(random, 3000)
    source, destination = (create_prefix(0x0A141E28, random.randint(0, 12)) for _ in range(2))
    return (source, destination, ports, ports, TCP)


def generate_prefix_midpoint_rule(random: Random) -> Rule:
    """Short prefixes, and narrow port ranges that all span 32767-32768."""
    source, destination = (generate_prefix(random, random.randint(0, 8)) for _ in range(2))
    ports = [(32767 - random.randrange(2000), 32768 + random.randrange(2000)) for _ in range(2)]
    return (source, destination, ports[0], ports[1], TCP)


# The index was not tuned on network-acl, diagonal and prefix-midpoint.
CLOUD_GENERATORS: dict[str, RuleGenerator] = {
    "security-group": generate_security_group_rule,
    "microsegment": generate_microsegment_rule,
    "blocklist": generate_blocklist_rule,
    "network-acl": generate_network_acl_rule,
}
HOSTILE_GENERATORS: dict[str, RuleGenerator] = {
    "prefix-pairs": generate_prefix_pair_rule,
    "port-overlap": generate_port_overlap_rule,
    "nested": generate_nested_rule,
    "midpoint": generate_midpoint_rule,
    "single-field": generate_single_field_rule,
    "sparse-overlap": generate_sparse_overlap_rule,
    "port-grid": generate_port_grid_rule,
    "port-stripes": generate_port_stripe_rule,
    "hot-buckets": generate_hot_bucket_rule,
    "random-scale": generate_random_rule,
    "diagonal": generate_diagonal_rule,
    "prefix-midpoint": generate_prefix_midpoint_rule,
}
