#!/usr/bin/env python3
"""Runs the scripts in tests/cases, each of which shows one bug on real processes. Needs root.

Without arguments, it runs the cases in safety_cases.toml, which must pass, and those in known_issues.toml, which are
expected to fail and which the manual must list.
"""

import argparse
import concurrent.futures
import os
import re
import subprocess
import sys
import time
import tomllib
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parent
SCRIPTS = {path.stem: path for path in sorted(DIRECTORY.glob("cases/*/*.py"))}
TIMEOUT_SECONDS = 600
# A known issue that depends on a race may need several runs to show.
ATTEMPT_LIMIT = 3
# An uncaught exception also exits with 1, so a case must print its verdict too.
BUG_LINE = re.compile(r"^(RESULT: )?(BUG|FAILED): ", re.MULTILINE)


def run_case(case, log_directory):
    """Returns "ok", "bug", "noisy" or "error". `case` is a script's name, with its arguments."""
    name, *arguments = case.split()
    log_file, start = log_directory / f"{'_'.join(case.split())}.log", time.monotonic()
    with log_file.open("w") as output:
        script = SCRIPTS[name]
        command = ["timeout", "--kill-after=10", str(TIMEOUT_SECONDS), sys.executable, "-B", script, *arguments]
        exit_code = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output).returncode
    log = log_file.read_text(errors="replace")
    result = "bug" if exit_code == 1 and BUG_LINE.search(log) else {0: "ok", 3: "noisy"}.get(exit_code, "error")
    details = log[-2000:] if result == "error" else (log.strip().splitlines() or [""])[-1][:200]
    print(f"{result:5} {time.monotonic() - start:4.0f} s  {case}: {details}", flush=True)
    return result


def check_fixed_case(case, log_directory):
    """Returns why the case does not pass, or None."""
    result = run_case(case, log_directory)
    return None if result == "ok" else f"{case}: {result}"


def check_known_issue(case, is_timing_dependent, log_directory):
    """Returns why the case does not count as an expected failure, or None."""
    results = []
    while "bug" not in results and len(results) < ATTEMPT_LIMIT:
        results.append(run_case(case, log_directory))
        if results[-1] in ("ok", "noisy") and is_timing_dependent:
            return None
    if "bug" in results:
        return None
    if "ok" in results:
        return f"{case} passes; remove it from known_issues.toml and from the manual"
    return f"{case} did not reach a verdict"


def list_scripts():
    return [name for name in SCRIPTS if name != "history_load"]


def compare_with_manual(cases):
    section = (REPOSITORY / "README.md").read_text().partition("\n## Known issues\n")[2].partition("\n## ")[0]
    section += (REPOSITORY / "docs/known-issues.md").read_text()
    listed = set(re.findall(r"`(\w+)[^`]*`", section)) & set(list_scripts())
    expected = {case.split()[0] for case in cases}
    return [
        f"{name} is not in both known_issues.toml and the manual's known issues" for name in sorted(listed ^ expected)
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument(
        "cases", nargs="*", help="script names without .py, quoted with their arguments, which must pass"
    )
    parser.add_argument(
        "--fixed", action="store_true", help="run every script and variant that is not a known issue; each must pass"
    )
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "target/release/epochwall")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2))
    parser.add_argument("--log-directory", type=Path, default=REPOSITORY / "target/cases")
    arguments = parser.parse_args()
    log_directory = arguments.log_directory
    log_directory.mkdir(parents=True, exist_ok=True)
    os.environ.update(
        EPOCHWALL_BINARY=str(arguments.binary.resolve()), EPOCHWALL_REPOSITORY=str(REPOSITORY), NO_COLOR="1"
    )
    os.environ["PYTHONPATH"] = str(DIRECTORY / "driver")
    # scripts/check_stored_data.py builds these.
    os.environ.setdefault("EPOCHWALL_RELEASED_BINARY", str(REPOSITORY / "target/release-6bbaf7d/epochwall"))
    os.environ.setdefault("EPOCHWALL_PREVIOUS_BINARY", str(REPOSITORY / "target/release-c273afd/epochwall"))
    os.environ.setdefault("EPOCHWALL_0_3_BINARY", str(REPOSITORY / "target/release-17fa28e8/epochwall"))
    issues = tomllib.loads((DIRECTORY / "known_issues.toml").read_text())
    known_cases = issues["deterministic"] + issues["timing_dependent"]
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as pool:
        if arguments.cases or arguments.fixed:
            variants = tomllib.loads((DIRECTORY / "case_variants.toml").read_text())["variants"]
            cases = arguments.cases or [case for case in list_scripts() + variants if case not in known_cases]
            errors = list(filter(None, pool.map(lambda case: check_fixed_case(case, log_directory), cases)))
        else:
            groups = tomllib.loads((DIRECTORY / "safety_cases.toml").read_text())
            safety_cases = [case for group in groups.values() for case in group]
            cases = safety_cases + known_cases
            checks = [pool.submit(check_fixed_case, case, log_directory) for case in safety_cases]
            checks += [pool.submit(check_known_issue, case, False, log_directory) for case in issues["deterministic"]]
            concurrent.futures.wait(checks)
            # These run last, because other load can hide their bugs.
            checks += [pool.submit(check_known_issue, case, True, log_directory) for case in issues["timing_dependent"]]
            errors = compare_with_manual(known_cases) + [error for check in checks if (error := check.result())]
    print(*errors, f"{len(cases)} cases, {len(errors)} unexpected results", sep="\n")
    sys.exit(bool(errors))


if __name__ == "__main__":
    main()
