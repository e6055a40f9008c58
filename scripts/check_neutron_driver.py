#!/usr/bin/env python3
"""Runs the Neutron driver's tests in a real Neutron, against a development cluster."""

import argparse
import sys

from cloud import installation, services
from testbed.cluster import add_binary_option

TIMEOUT_S = 1500
STEP_TIMEOUT_S = 10


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--install-only", action="store_true", help="install the packages and run nothing")
    parser.add_argument("--seed", type=int, help="the random test's seed")
    parser.add_argument("--steps", type=int, help="the number of the random test's writes")
    parser.add_argument("patterns", nargs="*", help="run only the tests whose names contain one of these")
    arguments = parser.parse_args()
    installation.require_root()
    installation.install_debian_packages(*services.DEBIAN_PACKAGES)
    installation.install_python_packages(["python-openstackclient"])
    if not arguments.install_only:
        discovery = [
            "discover",
            "--verbose",
            "--failfast",
            "--start-directory",
            str(installation.PACKAGE_DIRECTORY / "tests"),
        ]
        patterns = [f"-k{pattern}" for pattern in arguments.patterns]
        options = {"SEED": arguments.seed, "STEPS": arguments.steps}
        variables = [f"RANDOM_TEST_{name}={value}" for name, value in options.items() if value is not None]
        timeout_s = TIMEOUT_S + STEP_TIMEOUT_S * (arguments.steps or 0)
        command = [
            "env",
            *variables,
            "timeout",
            str(timeout_s),
            "python",
            "-u",
            "-m",
            "unittest",
            *discovery,
            *patterns,
        ]
        sys.exit(installation.start_isolated(command, arguments.binary).wait())


if __name__ == "__main__":
    main()
