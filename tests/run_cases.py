#!/usr/bin/env python3
"""Runs the scripts in tests/cases, each of which shows one bug on real processes. Needs root.

Without arguments, it runs the cases in safety_cases.toml, which must pass, and those in known_issues.toml, which are
expected to fail.
"""

import argparse
import concurrent.futures
import os
import re
import subprocess
import sys
import time
from pathlib import Path

from case_lists import DIRECTORY, KNOWN_ISSUES, REPOSITORY, SAFETY_CASES, SCRIPTS, list_fixed_cases

TIMEOUT_SECONDS = 900
# A known issue that depends on a race may need several runs to show.
ATTEMPT_LIMIT = 3
# An exception before `run_case` also exits with 1, so a case must print its verdict too.
BUG_LINE = re.compile(r"^BUG: ", re.MULTILINE)


def run_case(case, log_directory):
    """Returns "ok", "bug", "noisy" or "error". `case` is a script's name, with its arguments."""
    name, *arguments = case.split()
    log_file, start = log_directory / f"{'_'.join(case.split())}.log", time.monotonic()
    with log_file.open("w") as output:
        command = ["timeout", "--kill-after=10", str(TIMEOUT_SECONDS), sys.executable, "-B", SCRIPTS[name], *arguments]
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


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument(
        "cases",
        nargs="*",
        help="script names without .py, quoted with their arguments, or directories of tests/cases; each must pass",
    )
    parser.add_argument(
        "--fixed", action="store_true", help="run every script and variant that is not a known issue; each must pass"
    )
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "target/release/epochwall")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2))
    parser.add_argument("--log-directory", type=Path, default=REPOSITORY / "target/cases")
    arguments = parser.parse_args()
    arguments.cases = [case for name in arguments.cases for case in list_fixed_cases(name) or [name]]
    for case in arguments.cases:
        if case.partition(" ")[0] not in SCRIPTS:
            parser.error(f"{case!r} is neither a case nor a directory of tests/cases")
    return arguments


def main():
    arguments = parse_arguments()
    log_directory = arguments.log_directory
    log_directory.mkdir(parents=True, exist_ok=True)
    search_path = f"{DIRECTORY}:{REPOSITORY / 'scripts'}"
    os.environ.update(EPOCHWALL_BINARY=str(arguments.binary.resolve()), PYTHONPATH=search_path, NO_COLOR="1")
    # scripts/check_stored_data.py builds these.
    os.environ.setdefault("EPOCHWALL_RELEASED_BINARY", str(REPOSITORY / "target/release-6bbaf7d/epochwall"))
    os.environ.setdefault("EPOCHWALL_PREVIOUS_BINARY", str(REPOSITORY / "target/release-c273afd/epochwall"))
    os.environ.setdefault("EPOCHWALL_0_3_BINARY", str(REPOSITORY / "target/release-17fa28e8/epochwall"))
    os.environ.setdefault("EPOCHWALL_0_4_BINARY", str(REPOSITORY / "target/release-9319c84f/epochwall"))
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as pool:
        if arguments.cases or arguments.fixed:
            checks = [
                pool.submit(check_fixed_case, case, log_directory) for case in arguments.cases or list_fixed_cases()
            ]
        else:
            checks = [pool.submit(check_fixed_case, case, log_directory) for case in SAFETY_CASES]
            checks += [
                pool.submit(check_known_issue, case, False, log_directory) for case in KNOWN_ISSUES["deterministic"]
            ]
            concurrent.futures.wait(checks)
            # These run last and with more CPUs each, because other load can hide their bugs or starve their set-up.
            with concurrent.futures.ThreadPoolExecutor(max(1, arguments.jobs // 3)) as small_pool:
                checks += [
                    small_pool.submit(check_known_issue, case, True, log_directory)
                    for case in KNOWN_ISSUES["timing_dependent"]
                ]
        errors = [error for check in checks if (error := check.result())]
    print(*errors, f"{len(checks)} cases, {len(errors)} unexpected results", sep="\n")
    sys.exit(bool(errors))


if __name__ == "__main__":
    main()
