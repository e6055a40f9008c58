"""Rules and packets built against Epochwall's own bound.

A lookup is slowest when its cell in each field contains many range endpoints, and the rules that end there match in
every other field. Each box below has such rules: they cover only the lower half of the box in one field, and its
packets lie in the upper half of all fields, so nothing matches. Filler rules with distinct endpoints use up the cells,
which raises the endpoints that a cell may contain. More filler gives each packet more false candidates, but leaves
fewer boxes, and so easier work for the caches and the branch predictor. If the filler uses only the two ports, they get
half as many cells.
"""

from random import Random

from rules import ANY_ADDRESS, ANY_PROTOCOL, ANY_RULE, TCP, UDP, Range, Rule, create_prefix, generate_header

FIELD_BITS = (32, 32, 16, 16)
# The boxes lie in the lower half of each field, and the filler in the upper half.
BOX_BITS = 9
MAX_CELLS = 512
MIN_CELL_ENDPOINTS = 32
# More identical rules than the hash tables or exact rows can hold.
UNHASHABLE_RULE_COUNT = 600


def create_box(box_index: int, halves: dict[int, int], protocols: Range) -> Rule:
    """`halves` maps a field to the half that is kept: 0 for the lower, 1 for the upper."""
    ranges = []
    for field, bits in enumerate(FIELD_BITS):
        first, width = box_index << (bits - BOX_BITS), 1 << (bits - BOX_BITS)
        if field in halves:
            width //= 2
            first += halves[field] * width
        ranges.append((first, first + width - 1))
    return (ranges[0], ranges[1], ranges[2], ranges[3], protocols)


def generate_filler(random: Random, fills_addresses: bool) -> Rule:
    source, destination = (
        create_prefix(1 << 31 | random.getrandbits(31), 32) if fills_addresses else ANY_ADDRESS for _ in range(2)
    )
    ports = [sorted(random.sample(range(32768, 65535), 2)) for _ in range(2)]
    return (source, destination, (ports[0][0], ports[0][1]), (ports[1][0], ports[1][1]), TCP)


def generate_case(
    random: Random, rule_count: int, filler_count: int, fills_addresses: bool, header_count: int
) -> tuple[list[Rule], list[list[int]]]:
    # The last of these rules shadows the filler, so the build expects short scans and makes no hash table.
    first_rules = [(*ANY_RULE[:4], (1, 1))] * UNHASHABLE_RULE_COUNT + [(*ANY_RULE[:4], TCP)]
    # Protocol 18 has few endpoints, so these rules share a cell with UDP.
    policy = [(*ANY_RULE[:4], (18, 18))] * MIN_CELL_ENDPOINTS
    port_endpoints = max(MIN_CELL_ENDPOINTS, 2 * filler_count // (MAX_CELLS if fills_addresses else MAX_CELLS // 2))
    cell_endpoints = [port_endpoints if fills_addresses else MIN_CELL_ENDPOINTS] * 2 + [port_endpoints] * 2
    box_count = (rule_count - filler_count - len(first_rules) - len(policy)) // sum(cell_endpoints)
    boxes = range(1, box_count + 1)
    for field, endpoint_count in enumerate(cell_endpoints):
        policy += [create_box(box, {field: 0}, ANY_PROTOCOL) for box in boxes] * endpoint_count
    policy += [generate_filler(random, fills_addresses) for _ in range(rule_count - len(first_rules) - len(policy))]
    random.shuffle(policy)
    upper_corners = [create_box(box, dict.fromkeys(range(4), 1), UDP) for box in boxes]
    headers = [generate_header(random, corner) for corner in random.choices(upper_corners, k=header_count)]
    return first_rules + policy, headers
