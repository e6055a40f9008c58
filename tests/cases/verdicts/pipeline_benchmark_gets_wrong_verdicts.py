#!/usr/bin/env python3
"""`bench pipeline` fails, because a full table drops first packets that the rules allow. No rule changes.

Trigger: the scenario `new-connections` with its defaults. 20% of its rules are for UDP, in both directions.
Expected (P6; docs/performance.md): the figures, and exit code 0.
Got: "N packets got a wrong verdict", and exit code 1.
--control: the scenario `steady`, which evicts nothing.
"""

import os
import subprocess

from driver.case import IS_CONTROL, run_case
from driver.errors import require


def check_case():
    scenario = "steady" if IS_CONTROL else "new-connections"
    command = [os.environ["EPOCHWALL_BINARY"], "bench", "pipeline", "--scenario", scenario, "--repeats", "1"]
    result = subprocess.run(command, capture_output=True, text=True)
    require(result.returncode == 0 or "wrong verdict" in result.stderr, result.stderr)
    return result.returncode != 0, f"exit code {result.returncode}: {result.stderr.strip()}"


run_case(check_case)
