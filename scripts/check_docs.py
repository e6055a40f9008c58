#!/usr/bin/env python3
"""Checks the manual's links, paths, test names, commands and flags, and runs each example on a development cluster."""

import argparse
import functools
import os
import re
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from testbed.cluster import add_binary_option
from testbed.guest_image import REPOSITORY

CODE_BLOCK = re.compile(r"^ *```(\w*)\n(.*?)^ *```\n", re.MULTILINE | re.DOTALL)
SESSION = re.compile(r"^epochwall dev up --dir (\S+).*?^epochwall dev down [^\n]*", re.MULTILINE | re.DOTALL)
SESSION_TIMEOUT_S = 300


def read_prose(page: Path) -> str:
    return CODE_BLOCK.sub("", page.read_text())


def read_shell_code(page: Path) -> str:
    return "".join(code for language, code in CODE_BLOCK.findall(page.read_text()) if language == "sh")


def list_anchors(page: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def check_references(page: Path, function_names: set[str]) -> Iterator[str]:
    for name, anchor in re.findall(r"\]\((?!https:)([^)#]*)#?([^)]*)\)", read_prose(page)):
        target = page.parent / name if name else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            yield f"the link {name}#{anchor} has no target"
    if page.name == "CHANGELOG.md":
        return
    for name in re.findall(r"(?<![\w/])(?:benchmarks|crates|journal|packaging|scripts)/[\w./-]*\w", page.read_text()):
        if not (REPOSITORY / name).exists():
            yield f"the path {name} does not exist"
    if page.name == "promises.md":
        for name in set(re.findall(r"`([a-z]+(?:_[a-z]+){3,})`", read_prose(page))) - function_names:
            yield f"the test {name} does not exist"


@functools.cache
def read_help(*command: str) -> tuple[list[str], list[str]]:
    """Returns the subcommands and the flags of `command`."""
    text = subprocess.check_output([*command, "-h"], text=True)
    commands = text.partition("Commands:\n")[2].partition("\n\n")[0]
    return re.findall(r"^  (\S+)", commands, re.MULTILINE), re.findall(r"^ +(?:-\w, )?(--[\w-]+)", text, re.MULTILINE)


def check_commands(page: Path, binary: Path) -> Iterator[str]:
    spans = [span.removeprefix("epochwall ") for span in re.findall(r"`([^`]+)`", read_prose(page))]
    lines = re.findall(r"\bepochwall ([^\n|#;&)]+)", read_shell_code(page).replace("\\\n", ""))
    for text in spans + lines:
        command, words = [str(binary)], text.split()
        while words and words[0] in read_help(*command)[0]:
            command.append(words.pop(0))
        if len(command) == 1:
            continue
        subcommands, flags = read_help(*command)
        if subcommands and words and words[0].islower() and not words[0].startswith("-"):
            yield f"`{text}` has the unknown subcommand {words[0]}"
        for flag in set(re.findall(r" (--[\w-]+)", text)) - set(flags):
            yield f"`{text}` has the unknown flag {flag}"


def run_sessions(page: Path, binary: Path) -> Iterator[str]:
    for session in SESSION.finditer(read_shell_code(page)):
        with tempfile.TemporaryDirectory(prefix="epochwall-") as directory:
            Path(directory, "epochwall").symlink_to(binary)
            script = f"trap 'epochwall dev down --force --dir {session[1]}' EXIT\n{session[0]}"
            shell = ["timeout", str(SESSION_TIMEOUT_S), "bash", "-exo", "pipefail", "-c"]
            result = subprocess.run(
                [*shell, script.replace("/tmp/", f"{directory}/")],
                cwd=directory,
                env=os.environ | {"PATH": f"{directory}:{os.environ['PATH']}"},
                capture_output=True,
                text=True,
                check=False,
            )
        print(f"{page.name}: an example of {len(session[0].splitlines())} lines exited with {result.returncode}")
        if result.returncode != 0:
            yield f"an example failed:\n{result.stderr[-1000:]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    binary: Path = parser.parse_args().binary
    sources = "".join(path.read_text() for path in REPOSITORY.glob("crates/**/*.rs"))
    function_names = set(re.findall(r"fn (\w+)", sources))
    errors = [
        f"{page.name}: {error}"
        for page in sorted([*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/*.md")])
        for error in (
            *check_references(page, function_names),
            *check_commands(page, binary),
            *run_sessions(page, binary),
        )
    ]
    if errors:
        raise SystemExit("\n".join(errors))


if __name__ == "__main__":
    main()
