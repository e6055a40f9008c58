"""Times 1,000 rules that name sets, alternately with DPDK's rte_acl on the same rules with the sets expanded.

rte_acl cannot build 50 million rules, so it gets smaller sets, which expand to 100,000 rules. Epochwall runs with those
sets and with full ones. All matches are checked. Prints a Markdown table. It needs what compare.py needs.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

from compare import PEER_MAX_SIZES_MB, Peer, Settings, compile_peer, format_rates, start_peer

SHAPES = ("few-sets", "many-sets", "prefixes", "both-sides", "shared-ports", "port-ranges", "one-port")
LINES_PER_RULE = 100


def measure_epochwall(settings: Settings, arguments: list[str]) -> dict[str, float]:
    """Returns the rate of each kind of traffic."""
    command = [str(settings.epochwall), "--duration-ms", str(settings.duration_ms), *arguments]
    reports = map(json.loads, subprocess.check_output(command, text=True).splitlines())
    return {report["traffic"]: report["packets_per_second"] for report in reports}


def measure_peer(settings: Settings, peer: Peer, trace_path: Path) -> float:
    rate = peer.measure_trace(settings, trace_path)
    matched_rules = [str(int(line) // LINES_PER_RULE) for line in settings.matches_path.read_text().split()]
    if matched_rules != trace_path.with_suffix(".matches").read_text().split():
        raise SystemExit(f"{trace_path}: the matches of Epochwall and rte_acl differ")
    return rate


def compare_shape(settings: Settings, shape: str, seed: int, header_count: int, directory: Path) -> None:
    full = [shape, "--seed", str(seed), "--header-count", str(header_count)]
    # A rule with two sets expands to their product.
    small = [*full, "--member-count", str(int(LINES_PER_RULE**0.5) if shape == "both-sides" else LINES_PER_RULE)]
    traffics = list(measure_epochwall(settings, [*small, "--output-directory", str(directory)]))
    rates: dict[tuple[str, str], list[float]] = defaultdict(list)
    with ExitStack() as stack:
        rule_path = str(directory / "expanded.rules")
        candidates = [start_peer(settings, [str(size), "separate", rule_path]) for size in PEER_MAX_SIZES_MB]
        peers = [peer for peer in map(stack.enter_context, candidates) if peer]
        for _ in range(settings.run_count):
            for column, arguments in (("full", full), ("ipv6", [*full, "--ipv6"]), ("small", small)):
                for traffic, rate in measure_epochwall(settings, arguments).items():
                    rates[column, traffic].append(rate)
            for traffic in traffics if peers else ():
                trace_path = directory / f"{traffic}.trace"
                rates["peer", traffic].append(max(measure_peer(settings, peer, trace_path) for peer in peers))
    for traffic in traffics:
        cells = [format_rates(rates[column, traffic]) for column in ("full", "ipv6", "small", "peer")]
        for column in ("full", "small"):
            own_rate = statistics.median(rates[column, traffic])
            cells.append(f"{own_rate / statistics.median(rates['peer', traffic]):.2f}" if peers else "")
        print("|", " | ".join([shape, traffic, *cells]), "|", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=SHAPES)
    parser.add_argument("--program", type=Path, default=Path("target/release/examples/measure_sets"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--header-count", type=int, default=1 << 18, help="per trace")
    parser.add_argument("--core", type=int, default=max(os.sched_getaffinity(0)))
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--duration-ms", type=int, default=100, help="per run and instruction set")
    parser.add_argument("--build-timeout-s", type=int, default=120, help="for each build of rte_acl")
    parser.add_argument("--peer-memory-gb", type=int, default=8, help="for each rte_acl process")
    arguments = parser.parse_args()

    os.sched_setaffinity(0, {arguments.core})
    with tempfile.TemporaryDirectory() as temporary_directory:
        settings = Settings(
            epochwall=arguments.program,
            peer_program=Path(temporary_directory, "rte_acl_peer"),
            matches_path=Path(temporary_directory, "matches"),
            run_count=arguments.run_count,
            duration_ms=arguments.duration_ms,
            build_timeout_s=arguments.build_timeout_s,
            peer_memory_gb=arguments.peer_memory_gb,
        )
        compile_peer(settings.peer_program)
        print("Rates are millions of packets per second: the median run, then the worst.\n")
        print("| Shape | Traffic | Full sets | IPv6 | Small sets | rte_acl, small sets | Ratio, full | Ratio, small |")
        print("|---" * 8 + "|")
        for shape in arguments.shapes:
            compare_shape(settings, shape, arguments.seed, arguments.header_count, Path(temporary_directory, shape))


if __name__ == "__main__":
    main()
