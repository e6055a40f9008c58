#!/usr/bin/env python3
"""Removes each protocol rule in turn from a temporary copy of the source, and prints which check notices.

The mutations are in crates/simulation/mutations. Each edit is [file, old text, new text], with the file relative to
crates/protocol/src. An optional `test` names the test that is tried before the other checks.
The exit status is 1 if a mutation survives that is not marked `redundant`, or the reverse.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from queue import Queue

REPOSITORY = Path(__file__).resolve().parent.parent
SOURCE_DIRECTORY = Path("crates/protocol/src")
CARGO_OPTIONS = ["--quiet", "--profile", "simulation", "--package", "epochwall-simulation"]
TEST_ARGUMENTS = ["test", "--package=epochwall-protocol", "--tests", "--"]
CHECK_TIMEOUT_SECONDS = 900
# The status with which timeout(1) reports that the limit passed.
TIMEOUT_EXIT_STATUS = 124


@dataclass(frozen=True)
class Mutation:
    section: str
    rule: str
    edits: list[tuple[str, str, str]]
    # Part of the name of a test that is expected to fail.
    test: str | None
    # Why the other rules imply this one, if they do.
    redundant: str | None


def load_mutations(pattern: str) -> list[Mutation]:
    mutations = []
    for path in sorted((REPOSITORY / "crates/simulation/mutations").glob("*.toml")):
        document = tomllib.loads(path.read_text())
        for entry in document["mutation"]:
            test, redundant = entry.get("test"), entry.get("redundant")
            mutations.append(Mutation(document["title"], entry["rule"], entry["edits"], test, redundant))
    selected = [mutation for mutation in mutations if re.search(pattern, mutation.rule)]
    if not selected:
        sys.exit(f"--rule {pattern!r} matches none of the {len(mutations)} rules in crates/simulation/mutations")
    return selected


def mutate_sources(workspace: Path, mutation: Mutation) -> dict[Path, str]:
    """Returns the new text of each file that the mutation edits."""
    sources: dict[Path, str] = {}
    for file_name, old, new in mutation.edits:
        path = workspace / SOURCE_DIRECTORY / file_name
        text = sources.get(path) or path.read_text()
        if text.count(old) != 1:
            sys.exit(f"{mutation.rule}: {old!r} occurs {text.count(old)} times in {file_name}; expected once")
        sources[path] = text.replace(old, new)
    return sources


def run_cargo(workspace: Path, arguments: list[str], thread_count: int) -> tuple[bool, str]:
    """Returns whether the command succeeded, and its output."""
    environment = os.environ | {
        "CARGO_BUILD_JOBS": str(thread_count),
        "CARGO_INCREMENTAL": "1",
        "CARGO_PROFILE_SIMULATION_OPT_LEVEL": "2",
        "CARGO_TARGET_DIR": str(workspace / "target"),
        "RUSTFLAGS": "--cap-lints=allow",
        "RUST_BACKTRACE": "0",
        "RUST_TEST_THREADS": str(thread_count),
    }
    command = ["timeout", str(CHECK_TIMEOUT_SECONDS), "cargo", arguments[0], *CARGO_OPTIONS, *arguments[1:]]
    result = subprocess.run(command, cwd=workspace, env=environment, capture_output=True, text=True, check=False)
    if result.returncode == TIMEOUT_EXIT_STATUS:
        result.stderr += f"{' '.join(command[2:])} timed out after {CHECK_TIMEOUT_SECONDS} s"
    return result.returncode == 0, result.stdout + result.stderr


def list_simulation_checks(seed_count: int, thread_count: int) -> list[list[str]]:
    """Returns the Cargo arguments for the first random seeds, the scripted tests of both crates and the other seeds."""
    first_count = min(seed_count, 500)
    simulate = ["run", "--example", "simulate", "--", "--max-failures=1", f"--threads={thread_count}"]
    return [
        [*simulate, f"--seeds={first_count}"],
        [*TEST_ARGUMENTS, "--skip=_model::", "--skip=random_runs::", "--skip=formats::"],
        [*simulate, f"--first-seed={first_count}", f"--seeds={seed_count - first_count}"],
    ]


def list_model_checks(thread_count: int) -> list[list[str]]:
    search = ["run", "--example", "check_grant_model", "--", f"--threads={thread_count}"]
    return [[*search, "--changes=1", "--failures=0"], [*search, "--changes=0", "--failures=1"]]


def find_detection(workspace: Path, checks: list[list[str]], thread_count: int) -> str | None:
    """Describes the first check that fails."""
    for arguments in checks:
        has_passed, output = run_cargo(workspace, arguments, thread_count)
        if match := re.search(r"^seed (\d+) FAILED (\w+)", output, re.MULTILINE):
            return f"seed {match[1]}: {match[2]}"
        if match := re.search(r'counterexample: Some\(\("(\w+)', output):
            return f"search: {match[1]}"
        if tests := re.findall(r"^---- (?:\w+::)+(\w+) stdout", output, re.MULTILINE):
            return f"`{min(tests)}`"
        if not has_passed:
            return f"ERROR: {output[-2000:]}"
    return None


def check_mutation(
    workspaces: Queue[Path], mutation: Mutation, checks: list[list[str]], thread_count: int
) -> str | None:
    workspace = workspaces.get()
    sources = mutate_sources(workspace, mutation)
    originals = {path: path.read_text() for path in sources}
    try:
        for path, text in sources.items():
            path.write_text(text)
        named_checks = [[*TEST_ARGUMENTS, mutation.test]] if mutation.test and "simulate" in checks[0] else []
        return find_detection(workspace, named_checks + checks, thread_count)
    finally:
        for path, text in originals.items():
            path.write_text(text)
        workspaces.put(workspace)


def main() -> int:
    # With more workers than CPUs, the control's seeds would exceed CHECK_TIMEOUT_SECONDS.
    worker_count = min(8, len(os.sched_getaffinity(0)))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rule", default="", help="check only the rules that match this regular expression")
    parser.add_argument("--seeds", type=int, default=10_000, help="number of random seeds for each mutation")
    parser.add_argument("--workers", type=int, default=worker_count, help="number of mutations to check at once")
    parser.add_argument("--threads", type=int, default=1, help="number of threads for each worker")
    parser.add_argument("--grant-model", action="store_true", help="use the exhaustive search, not the simulation")
    arguments = parser.parse_args()
    if arguments.grant_model:
        checks = list_model_checks(arguments.threads)
    else:
        checks = list_simulation_checks(arguments.seeds, arguments.threads)
    # A failure without any mutation would make every mutation appear to be caught.
    control = Mutation("Control", "No rule is removed", [], None, "nothing is changed")
    mutations = [control, *load_mutations(arguments.rule)]
    for mutation in mutations:
        mutate_sources(REPOSITORY, mutation)
    failure_count = 0
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(arguments.workers) as executor:
        workspaces: Queue[Path] = Queue()
        # The dependencies are built once, in the workspace that the others are copied from.
        first = Path(directory) / "0"
        shutil.copytree(REPOSITORY, first, ignore=shutil.ignore_patterns("target", ".git"))
        run_cargo(first, ["build", "--package=epochwall-protocol", "--tests"], arguments.workers * arguments.threads)
        run_cargo(first, ["build", "--examples"], arguments.workers * arguments.threads)
        for index in range(1, min(arguments.workers, len(mutations))):
            workspaces.put(shutil.copytree(first, Path(directory) / str(index)))
        workspaces.put(first)
        detections = executor.map(
            lambda mutation: check_mutation(workspaces, mutation, checks, arguments.threads), mutations
        )
        section = None
        for mutation, detection in zip(mutations, detections, strict=True):
            if mutation.section != section:
                section = mutation.section
                print(f"\n### {section}\n\n| Removed rule | Caught by |\n|---|---|")
            survival = f"Redundant: {mutation.redundant}" if mutation.redundant else "**SURVIVED**"
            print(f"| {mutation.rule} | {detection or survival} |", flush=True)
            is_error = detection is not None and detection.startswith("ERROR")
            failure_count += is_error or (detection is None) == (mutation.redundant is None)
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
