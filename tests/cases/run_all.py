#!/usr/bin/env python3
"""Runs case scripts in parallel, and prints each one's exit code and last line. Exits with 1 unless all exit with 0."""

import argparse
import concurrent.futures
import subprocess
import sys
import time
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
TIMEOUT_SECONDS = 600


def list_cases(sections: list[int]) -> list[str]:
    """Returns the cases that the given `sections` of BUGS.md name, in its order."""
    texts = (DIRECTORY.parent / "BUGS.md").read_text().split("\n## ")
    names = [name for section in sections for name in texts[section].split("`")[1::2]]
    return [name for name in dict.fromkeys(names) if name.split() and (DIRECTORY / f"{name.split()[0]}.py").is_file()]


def run_case(case: str, flags: list[str], log_directory: Path) -> int:
    name, *arguments = case.split()
    log_file, start = log_directory / f"{'_'.join([*case.split(), *flags])}.log", time.monotonic()
    with log_file.open("w") as output:
        command = [
            "timeout",
            "--kill-after=10",
            str(TIMEOUT_SECONDS),
            sys.executable,
            "-B",
            str(DIRECTORY / f"{name}.py"),
            *arguments,
            *flags,
        ]
        exit_code = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output).returncode
    last_line = (log_file.read_text(errors="replace").strip().splitlines() or [""])[-1]
    print(f"exit {exit_code}  {time.monotonic() - start:4.0f} s  {case}: {last_line[:200]}", flush=True)
    return exit_code


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "cases", nargs="*", help="script names without .py, quoted with their arguments; default: those of --sections"
    )
    parser.add_argument("--sections", type=int, nargs="+", default=[1, 2, 3, 4], help="sections of BUGS.md")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--control", action="store_true", help="leave out each case's trigger")
    parser.add_argument("--log-directory", type=Path, required=True)
    arguments = parser.parse_args()
    arguments.log_directory.mkdir(parents=True, exist_ok=True)
    cases, flags = arguments.cases or list_cases(arguments.sections), ["--control"] * arguments.control
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as pool:
        exit_codes = list(pool.map(lambda case: run_case(case, flags, arguments.log_directory), cases))
    print(f"{exit_codes.count(0)} of {len(cases)} cases exit with 0")
    sys.exit(any(exit_codes))


if __name__ == "__main__":
    main()
