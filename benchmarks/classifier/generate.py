"""Writes the benchmark cases: OUTPUT/<group>/<case>/{*.rules,*.trace}."""

import argparse
from collections.abc import Iterator, Sequence
from pathlib import Path
from random import Random

import rules
import worst_case
from rules import Rule
from synthetic import CLOUD_GENERATORS, HOSTILE_GENERATORS

SMALL_RULE_COUNT = 800
LARGE_RULE_COUNT = 20_000
INTERLEAVED_POLICY_COUNT = 40
# The count of filler rules, and whether they restrict addresses.
WORST_CASES = {
    "filler-0": (0, True),
    "filler-14000": (14_000, True),
    "filler-17000": (17_000, True),
    "port-filler-14000": (14_000, False),
    "port-filler-17000": (17_000, False),
}
TRACE_GENERATORS = {
    "uniform": rules.generate_uniform_trace,
    "skewed": rules.generate_skewed_trace,
    "miss": rules.generate_miss_trace,
}


def sample_rules(random: Random, population: Sequence[Rule], rule_count: int) -> list[Rule]:
    """Keeps the order of `population`."""
    indexes = random.sample(range(len(population)), min(rule_count, len(population)))
    return [population[index] for index in sorted(indexes)]


def list_cases(random: Random, classbench_directory: Path) -> Iterator[tuple[str, list[list[Rule]]]]:
    """Yields the relative directory and the policies of each case."""
    paths = [path for path in sorted(classbench_directory.iterdir()) if path.is_file()]
    populations = {path.name: rules.read_rules(path) for path in paths if path.read_bytes().startswith(b"@")}
    if not populations:
        raise SystemExit(f"{classbench_directory} has no ClassBench rule file")
    for name, population in populations.items():
        if len(population) < 2 * SMALL_RULE_COUNT:
            yield f"small/{name}", [sample_rules(random, population, SMALL_RULE_COUNT)]
        else:
            yield f"large/{name}", [population]
        if len(population) > 2 * LARGE_RULE_COUNT:
            yield f"large/{name}-sample", [sample_rules(random, population, LARGE_RULE_COUNT)]
    for name, generate_rule in CLOUD_GENERATORS.items():
        populations[name] = [generate_rule(random) for _ in range(LARGE_RULE_COUNT)]
        yield f"small/{name}", [populations[name][:SMALL_RULE_COUNT]]
        yield f"large/{name}", [populations[name]]
    sources = (list(populations.values()) * INTERLEAVED_POLICY_COUNT)[:INTERLEAVED_POLICY_COUNT]
    yield "interleaved/mixed", [sample_rules(random, population, SMALL_RULE_COUNT) for population in sources]
    for name, generate_rule in HOSTILE_GENERATORS.items():
        yield f"hostile/{name}", [[generate_rule(random) for _ in range(LARGE_RULE_COUNT)]]


def write_case(random: Random, directory: Path, policies: Sequence[Sequence[Rule]], header_count: int) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    for index, policy in enumerate(policies):
        rules.write_rules(directory / f"{index:02}.rules", policy)
    for name, generate_trace in TRACE_GENERATORS.items():
        headers = [
            [*header, index]
            for index, policy in enumerate(policies)
            for header in generate_trace(random, policy, header_count // len(policies))
        ]
        random.shuffle(headers)
        rules.write_trace(directory / f"{name}.trace", headers)


def write_worst_case(random: Random, directory: Path, filler: tuple[int, bool], header_count: int) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    policy, headers = worst_case.generate_case(random, LARGE_RULE_COUNT, *filler, header_count)
    rules.write_rules(directory / "00.rules", policy)
    rules.write_trace(directory / "miss.trace", ([*header, 0] for header in headers))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("classbench_directory", type=Path, help="a directory of ClassBench rule files")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--header-count", type=int, default=1 << 18)
    arguments = parser.parse_args()
    for name, policies in list_cases(Random(arguments.seed), arguments.classbench_directory):
        random = Random(f"{arguments.seed} {name}")
        write_case(random, arguments.output_directory / name, policies, arguments.header_count)
    for name, filler in WORST_CASES.items():
        directory = arguments.output_directory / "worst" / name
        write_worst_case(Random(arguments.seed), directory, filler, arguments.header_count // 8)


if __name__ == "__main__":
    main()
