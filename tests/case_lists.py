"""The scripts in tests/cases, and the lists of cases. A case is a script's name with its arguments."""

import tomllib
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parent
SCRIPT_PATHS = sorted(DIRECTORY.glob("cases/*/*.py"))
SCRIPTS = {path.stem: path for path in SCRIPT_PATHS}


def read_list(file_name):
    return tomllib.loads((DIRECTORY / file_name).read_text())


VARIANTS = read_list("case_variants.toml")["variants"]
SAFETY_CASES = [case for group in read_list("safety_cases.toml").values() for case in group]
KNOWN_ISSUES = read_list("known_issues.toml")
KNOWN_CASES = [case for group in KNOWN_ISSUES.values() for case in group]


def get_script_name(case):
    return case.split()[0]


def list_fixed_cases(directory_name=None):
    """Returns every case that must pass, in one directory of tests/cases or in all. `history_load` runs only by name."""
    cases = sorted({*SCRIPTS, *VARIANTS, *SAFETY_CASES} - {*KNOWN_CASES, "history_load"})
    return [case for case in cases if directory_name in (None, SCRIPTS[get_script_name(case)].parent.name)]
