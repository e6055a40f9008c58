#!/usr/bin/env python3
"""Trigger: steps 1 and 2 of "From release 0.1" with the new binary, which step 2 needs for the certificates.
Expected: `cluster status` lists the witnesses, and `vm migrate --cutover` finishes an open migration (J5, J17).
Got: exit code 1, "invalid response: missing field", although `vm migrate --prepare` of the same binary succeeds.
Control: the commands of release 0.1.
"""

import os
import subprocess

from fault_driver import build_rule
from operator_driver import run_script
from upgrade_driver import UpgradeCluster

COMMANDS = ["cluster status", "vm migrate web --to host-1 --prepare", "vm list --migrating", "vm migrate web --cutover"]


def check_commands(is_control):
    with UpgradeCluster(host_count=2) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        violations = []
        for text in COMMANDS:
            command = cluster.build_client_command(*text.split())
            command[0] = os.environ["EPOCHWALL_RELEASED_BINARY" if is_control else "EPOCHWALL_BINARY"]
            result = subprocess.run(command, capture_output=True, text=True)
            print(f"`{text}` exits with {result.returncode} {result.stderr.strip()}")
            violations += [f"`{text}` fails"] * (result.returncode != 0)
        return violations


run_script(check_commands)
