#!/usr/bin/env python3
"""Checks the cases, their lists and the manual against each other, without running a case."""

import ast
import collections
import re
import sys

from case_lists import (
    DIRECTORY,
    KNOWN_CASES,
    REPOSITORY,
    SAFETY_CASES,
    SCRIPT_PATHS,
    SCRIPTS,
    VARIANTS,
    get_script_name,
)

# A letter and a number, as in "P6", or the number of a bug or an issue.
LABEL = re.compile(r"\b(?:[A-KP]\d{1,2}|(?:[Bb]ug|[Ii]ssue) #?\d+)\b")
CITED_FILE = re.compile(r"\b(?:docs|journal|packaging)/[\w/.-]*\w")
TABLE_KEY = re.compile(r"^\| `?([^|`]+)`? \|", re.MULTILINE)


def read_page(name):
    return (REPOSITORY / name).read_text()


def check_citations():
    labels = set(TABLE_KEY.findall(read_page("docs/promises.md")))
    for path in sorted(DIRECTORY.rglob("*.py")):
        name, text = path.relative_to(REPOSITORY), path.read_text()
        for label in sorted(set(LABEL.findall(text)) - labels):
            yield f"{name} cites {label}, which docs/promises.md does not define"
        for cited_file in sorted(set(CITED_FILE.findall(text))):
            if not (REPOSITORY / cited_file).exists():
                yield f"{name} cites {cited_file}, which does not exist"


def check_scripts():
    documented_directories = set(TABLE_KEY.findall(read_page("docs/testing.md")))
    for directory in sorted({path.parent.name for path in SCRIPT_PATHS} - documented_directories):
        yield f"docs/testing.md does not list the directory {directory}"
    for path in DIRECTORY.glob("cases/*.py"):
        yield f"{path.name} is in no directory of tests/cases, so it never runs"
    for path in SCRIPT_PATHS:
        if SCRIPTS[path.stem] != path:
            yield f"{path} and {SCRIPTS[path.stem]} have the same name"
        if not ast.get_docstring(ast.parse(path.read_text())):
            yield f"{path.stem} has no docstring"


def check_lists():
    for cases in (VARIANTS, SAFETY_CASES + KNOWN_CASES):
        yield from (f"{case} is listed twice" for case, count in collections.Counter(cases).items() if count > 1)
    for case in VARIANTS + SAFETY_CASES + KNOWN_CASES:
        name, *arguments = case.split()
        if name not in SCRIPTS:
            yield f"{case} is listed, but has no script"
            continue
        # A script ignores a flag that it does not know, and would run its default trigger. The driver reads these two.
        flags = {argument for argument in arguments if argument.startswith("--")} - {
            "--control",
            "--same-pid-namespace",
        }
        yield from (f"{name} does not read {flag}" for flag in flags if f'"{flag}"' not in SCRIPTS[name].read_text())


def check_known_issues():
    section = read_page("README.md").partition("\n## Known issues\n")[2].partition("\n## ")[0]
    listed = set(re.findall(r"`(\w+)[^`]*`", section + read_page("docs/known-issues.md"))) & set(SCRIPTS)
    for name in sorted((listed - {"history_load"}) ^ set(map(get_script_name, KNOWN_CASES))):
        yield f"{name} is not in both known_issues.toml and the manual's known issues"


if __name__ == "__main__":
    errors = [*check_citations(), *check_scripts(), *check_lists(), *check_known_issues()]
    print(*errors, f"{len(SCRIPTS)} scripts, {len(errors)} errors", sep="\n")
    sys.exit(bool(errors))
