#!/usr/bin/env python3
"""Runs Neutron's own real-packet firewall tests, unmodified, against the driver's conversion and real ports."""

import argparse
import tempfile
from contextlib import ExitStack

from cloud.installation import install_debian_packages, install_python_packages, require_root, start_isolated
from testbed.cluster import add_binary_option

TIMEOUT_S = 900


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--shards", type=int, default=9, help="how many clusters run tests in parallel (default: 9)")
    parser.add_argument("--install-only", action="store_true", help="install the packages and run nothing")
    arguments = parser.parse_args()
    if arguments.shards < 1:
        parser.error(f"--shards must be positive, not {arguments.shards}")
    require_root()
    install_debian_packages("iproute2", "iputils-arping", "iputils-ping", "ncat", "procps")
    install_python_packages()
    if arguments.install_only:
        return
    with ExitStack() as cleanup:
        logs = [cleanup.enter_context(tempfile.TemporaryFile("w+")) for _ in range(arguments.shards)]
        command = ["timeout", str(TIMEOUT_S), "python", "-m", "firewall_adapter"]
        shards = [
            start_isolated([*command, str(index), str(len(logs))], arguments.binary, log.fileno())
            for index, log in enumerate(logs)
        ]
        failure_count = sum(shard.wait() != 0 for shard in shards)
        for shard, log in zip(shards, logs, strict=True):
            log.seek(0)
            print(*(line for line in log if shard.returncode != 0 or line.startswith("FirewallTest")), sep="", end="")
    if failure_count:
        raise SystemExit(f"{failure_count} of {len(shards)} shards failed")


if __name__ == "__main__":
    main()
