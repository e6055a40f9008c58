"""Rules and packets built against Epochwall's own bound.

A remainder of n rules lets a cell contain n / 256 range endpoints in each field. Each box below spends that allowance in
every field: its rules cover only the lower half of the box in one field, and its packets lie in the upper half of all
fields. Every rule of the box is then a false candidate, and nothing matches. Many boxes in random order defeat the
branch predictor and the first-level cache.
"""

from random import Random

from rules import ANY_PROTOCOL, ANY_RULE, TCP, Range, Rule, generate_header

BOX_BITS = 6
FIELD_BITS = (32, 32, 16, 16)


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


def generate_case(random: Random, rule_count: int, header_count: int) -> tuple[list[Rule], list[list[int]]]:
    endpoint_limit = rule_count // 256
    box_count = (rule_count - endpoint_limit) // (4 * endpoint_limit)
    policy = [create_box(box, {field: 0}, ANY_PROTOCOL) for box in range(box_count) for field in range(4)] * endpoint_limit
    # Protocol 255 has one endpoint, so these rules are false candidates for every packet.
    policy += [(*ANY_RULE[:4], (255, 255))] * endpoint_limit
    policy += [create_box(0, {0: 0}, ANY_PROTOCOL)] * (rule_count - len(policy))
    random.shuffle(policy)
    upper_corners = [create_box(box, dict.fromkeys(range(4), 1), TCP) for box in range(1, box_count)]
    return policy, [generate_header(random, corner) for corner in random.choices(upper_corners, k=header_count)]
