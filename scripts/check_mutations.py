#!/usr/bin/env python3
"""Removes each protocol rule in turn from a temporary copy of the source, and prints which check notices.

The mutations are in crates/simulation/mutations. Each edit is [file, old text, new text], with the file relative to
crates and the old text inside a function. An optional `test` names the test that is tried first.
The copy is compiled once: each edited function gets one body for each mutation, which an environment variable selects.
The exit status is 1 if a mutation survives that is not marked `redundant`, or the reverse.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
SOURCE_DIRECTORY = Path("crates")
TESTED_CRATES = [
    "simulation",
    "protocol-tests",
    "protocol",
    "lease",
    "state",
    "store-core",
    "relay-core",
    "agent-core",
    "datapath",
    "policy",
]
CHECK_TIMEOUT_SECONDS = 900
# The number of seeds in one check. The first batch runs before the scripted tests.
SEED_BATCH_SIZE = 500
FUNCTION_PATTERN = re.compile(r"^( *)(?:pub(?:\(\w+\))? )?fn ((?:(?!;\n).)*?)\{\n(.*?)^\1\}$", re.MULTILINE | re.DOTALL)
SELECTOR_SOURCE = """
static MUTATION: std::sync::LazyLock<usize> =
    std::sync::LazyLock::new(|| std::env::var("MUTATION").unwrap().parse().unwrap());
"""


@dataclass(frozen=True)
class Mutation:
    section: str
    rule: str
    edits: list[tuple[str, str, str]]
    # Part of the name of a test that is expected to fail.
    test: str | None
    # Why the other rules imply this one, if they do.
    redundant: str | None


@dataclass(frozen=True)
class Executables:
    simulate: str
    check_grant_model: str
    tests: list[str]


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


def format_match(arms: list[tuple[int | str, str]]) -> str:
    branches = "".join(f"{pattern} => {{\n{body}}},\n" for pattern, body in arms)
    return f"match *crate::MUTATION {{\n{branches}}}"


def format_iterator_match(arms: list[tuple[int | str, str]]) -> str:
    """Gives the iterators of all arms one type. It stays lazy, because tests count allocated bytes."""
    indexes = range(len(arms))
    tuple_arms = [
        (pattern, "(" + ", ".join(f"Some({{\n{body}}})" if other == index else "None" for other in indexes) + ")")
        for index, (pattern, body) in enumerate(arms)
    ]
    chain = "".join(f".chain(iterators.{index}.into_iter().flatten())" for index in indexes)
    return f"let iterators = {format_match(tuple_arms)};\nstd::iter::empty(){chain}"


def mutate_source(file_name: str, mutations: list[Mutation]) -> tuple[str, list[str]]:
    """Returns the file's text with a branch for each mutation, and an error for each edit that does not apply."""
    path = REPOSITORY / SOURCE_DIRECTORY / file_name
    text = path.read_text() if path.exists() else ""
    functions = list(FUNCTION_PATTERN.finditer(text))
    # By the offset of a function, then by the index of a mutation.
    bodies: dict[int, dict[int, str]] = defaultdict(dict)
    errors = []
    for index, mutation in enumerate(mutations):
        for _, old, new in (edit for edit in mutation.edits if edit[0] == file_name):
            function = next((function for function in functions if old in function[3]), None)
            if function is None or text.count(old) != 1:
                errors.append(f"{mutation.rule}: expected {old!r} once in {file_name}, inside a function")
                continue
            variants = bodies[function.start()]
            variants[index] = variants.get(index, function[3]).replace(old, new)

    def add_branches(function: re.Match[str]) -> str:
        if function.start() not in bodies:
            return function[0]
        arms: list[tuple[int | str, str]] = [*bodies[function.start()].items(), ("_", function[3])]
        body = format_iterator_match(arms) if "-> impl Iterator" in function[2] else format_match(arms)
        return f"{text[function.start() : function.start(3)]}{body}\n}}"

    return FUNCTION_PATTERN.sub(add_branches, text), errors


def mutate_sources(mutations: list[Mutation]) -> dict[str, str]:
    """Returns the text of each edited file, or exits if an edit does not apply."""
    file_names = sorted({file_name for mutation in mutations for file_name, _, _ in mutation.edits})
    sources = {file_name: mutate_source(file_name, mutations) for file_name in file_names}
    if errors := [error for _, file_errors in sources.values() for error in file_errors]:
        sys.exit("\n".join(errors))
    return {file_name: text for file_name, (text, _) in sources.items()}


def build_executables(workspace: Path, sources: dict[str, str], job_count: int) -> Executables:
    shutil.copytree(REPOSITORY, workspace, ignore=shutil.ignore_patterns("target", ".git"))
    for file_name, text in sources.items():
        (workspace / SOURCE_DIRECTORY / file_name).write_text(text)
    for crate in {Path(file_name).parts[0] for file_name in sources}:
        with (workspace / SOURCE_DIRECTORY / crate / "src/lib.rs").open("a") as library:
            library.write(SELECTOR_SOURCE)
    command = ["cargo", "build", "--quiet", "--profile=simulation", f"--jobs={job_count}", "--tests", "--examples"]
    command += [f"--package=epochwall-{crate}" for crate in TESTED_CRATES]
    command += ["--message-format=json-render-diagnostics"]
    environment = os.environ | {"CARGO_TARGET_DIR": str(workspace / "target"), "RUSTFLAGS": "--cap-lints=allow"}
    result = subprocess.run(command, cwd=workspace, env=environment, stdout=subprocess.PIPE, text=True, check=False)
    if result.returncode != 0:
        sys.exit("the mutations do not compile")
    artifacts = [artifact for artifact in map(json.loads, result.stdout.splitlines()) if artifact.get("executable")]
    paths = {artifact["target"]["name"]: artifact["executable"] for artifact in artifacts}
    # The tests of the simulation are the slowest.
    artifacts.sort(key=lambda artifact: ("crates/simulation" in artifact["manifest_path"], artifact["manifest_path"]))
    tests = [artifact["executable"] for artifact in artifacts if artifact["profile"]["test"]]
    return Executables(paths["simulate"], paths["check_grant_model"], tests)


def list_simulation_checks(
    executables: Executables, mutation: Mutation, seed_count: int, worker_count: int
) -> list[list[str]]:
    """Returns the commands for the named test, the first random seeds, the scripted tests and the other seeds."""
    # A redundant mutation runs every check, and would otherwise end long after the others.
    thread_count = worker_count if mutation.redundant else 1
    simulate = [executables.simulate, "--max-failures=1", f"--threads={thread_count}"]
    batches = [
        [*simulate, f"--first-seed={first_seed}", f"--seeds={min(SEED_BATCH_SIZE, seed_count - first_seed)}"]
        for first_seed in range(0, seed_count, SEED_BATCH_SIZE)
    ]
    skips = ["--skip=_model::", "--skip=random_runs_keep_every_promise", f"--test-threads={thread_count}"]
    return [
        *([test, mutation.test] for test in executables.tests if mutation.test),
        *batches[:1],
        *([test, *skips] for test in executables.tests),
        *batches[1:],
    ]


def list_model_checks(executables: Executables) -> list[list[str]]:
    search = [executables.check_grant_model, "--threads=1"]
    one_host = [*search, "--hosts=1", "--placements=0"]
    return [
        [*one_host, "--changes=3", "--neighbor"],
        [*one_host, "--changes=1", "--uploads=1"],
        [*one_host, "--changes=0", "--uploads=1", "--failures=1"],
        [*one_host, "--changes=0", "--uploads=2"],
        [*search, "--placements=1", "--changes=0", "--uploads=1"],
        [*search, "--changes=1", "--failures=0"],
        [*search, "--changes=0", "--failures=1"],
    ]


def find_detection(mutation_index: int, checks: list[list[str]]) -> str | None:
    """Describes the first check that fails."""
    environment = os.environ | {"MUTATION": str(mutation_index), "RUST_BACKTRACE": "0", "RUST_TEST_THREADS": "1"}
    for command in checks:
        try:
            result = subprocess.run(
                command, env=environment, capture_output=True, text=True, timeout=CHECK_TIMEOUT_SECONDS, check=False
            )
        except subprocess.TimeoutExpired as error:
            return f"ERROR: {error}"
        output = result.stdout + result.stderr
        if match := re.search(r"^seed (\d+) FAILED (\w+)", output, re.MULTILINE):
            return f"seed {match[1]}: {match[2]}"
        if match := re.search(r'counterexample: Some\(\("(\w+)', output):
            return f"search: {match[1]}"
        if tests := re.findall(r"^---- (?:\w+::)+(\w+) stdout", output, re.MULTILINE):
            return f"`{min(tests)}`"
        if result.returncode != 0:
            return f"ERROR: {output[-2000:]}"
    return None


def main() -> int:
    # With more workers than CPUs, the scripted tests could exceed CHECK_TIMEOUT_SECONDS.
    worker_count = min(8, len(os.sched_getaffinity(0)))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rule", default="", help="check only the rules that match this regular expression")
    parser.add_argument("--seeds", type=int, default=10_000, help="number of random seeds for each mutation")
    parser.add_argument("--workers", type=int, default=worker_count, help="number of mutations to check at once")
    parser.add_argument("--grant-model", action="store_true", help="use the exhaustive search, not the simulation")
    parser.add_argument("--dry-run", action="store_true", help="only check that every edit still applies")
    arguments = parser.parse_args()
    # A failure without any mutation would make every mutation appear to be caught.
    control = Mutation("Control", "No rule is removed", [], None, "nothing is changed")
    mutations = [control, *load_mutations(arguments.rule)]
    sources = mutate_sources(mutations)
    if arguments.dry_run:
        print(f"All {len(mutations) - 1} mutations apply.")
        return 0
    failure_count = 0
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(arguments.workers) as executor:
        executables = build_executables(Path(directory) / "workspace", sources, arguments.workers)

        def check_mutation(index: int) -> str | None:
            if arguments.grant_model:
                return find_detection(index, list_model_checks(executables))
            checks = list_simulation_checks(executables, mutations[index], arguments.seeds, arguments.workers)
            return find_detection(index, checks)

        section = None
        for mutation, detection in zip(mutations, executor.map(check_mutation, range(len(mutations))), strict=True):
            if mutation.section != section:
                section = mutation.section
                print(f"\n### {section}\n\n| Removed rule | Caught by |\n|---|---|")
            survival = f"Redundant: {mutation.redundant}" if mutation.redundant else "**SURVIVED**"
            caught = f"**MARKED REDUNDANT**, but caught by {detection}" if mutation.redundant else detection
            print(f"| {mutation.rule} | {caught if detection else survival} |", flush=True)
            is_error = detection is not None and detection.startswith("ERROR")
            failure_count += is_error or (detection is None) == (mutation.redundant is None)
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
