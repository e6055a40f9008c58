"""A development cluster of release 0.3 that was stopped cleanly does not start under this release.

Trigger: `dev up` of 0.3 with its default three witnesses, one VM, `dev down`, and `dev up` of the binary under test. No fault.
Expected (Recovery; docs/testing.md, `check_stored_data.py`): the cluster starts, and has its policy.
Got: `dev up` exits with 1 after 60 s, and names no cause. The leader waits for an attestation about the witness slots.
`--control` starts the second time with 0.3 again. `--attest` follows the leader's log, and passes: no data is lost.
"""

import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from driver.case import IS_CONTROL, run_case
from driver.environment import get_binary
from driver.errors import require
from driver.waiting import wait_or_raise

RULES = "rules: [{id: https, priority: 100, direction: ingress, action: allow, protocol: tcp, destination_ports: 443}]"


def check_case():
    with tempfile.TemporaryDirectory() as directory:
        binary, cluster_directory = Path(directory, "epochwall"), Path(directory, "cluster")
        environment = os.environ | {"EPOCHWALL_DIR": str(cluster_directory)}

        def run_command(*arguments, **options):
            return subprocess.run([binary, *arguments], env=environment, capture_output=True, text=True, **options)

        def read_attestation():
            log = "".join(path.read_text() for path in cluster_directory.glob("logs/store-*.log"))
            return re.search(r"cannot know every witness.*`epochwall (.*?)`", log)

        shutil.copy(os.environ["EPOCHWALL_0_3_BINARY"], binary)
        try:
            require(
                run_command("dev", "up", "--dir", cluster_directory, "--hosts", "2").returncode == 0,
                "0.3 did not start",
            )
            require(
                run_command("policy", "apply", "acme.web", "-", input=RULES).returncode == 0, "the policy was refused"
            )
            run_command(
                "vm", "create", "web", "--tenant", "acme", "--policies", "acme.web", "--host", "host-0", check=True
            )
            run_command("dev", "down", "--dir", cluster_directory, check=True)
            if not IS_CONTROL:
                binary.unlink()
                shutil.copy(get_binary(), binary)
            start = subprocess.Popen(
                [binary, "dev", "up", "--dir", cluster_directory], stderr=subprocess.PIPE, text=True
            )
            if "--attest" in sys.argv:
                wait_or_raise(read_attestation, "the leader names an attestation", 30)
                run_command(*shlex.split(read_attestation()[1]), check=True)
            error = start.communicate()[1].strip()
            if start.returncode:
                return True, f"`dev up` exited with {start.returncode}: {error}"
            return "https" not in run_command("policy", "get", "acme.web").stdout, "the cluster started"
        finally:
            run_command("dev", "down", "--dir", cluster_directory)


run_case(check_case)
