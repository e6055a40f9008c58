"""With --tenant, the groups of every project in an administrator's export become that tenant's policies.

Expected (docs/importing.md: "A conversion never widens access silently"): a refusal or a warning.
--control: one project owns both groups, and the conversion must then succeed without a warning.
"""

import json
import subprocess

from driver.case import IS_CONTROL, run_case
from driver.environment import get_binary

GROUP_IDS = ["11111111-2222-4333-8444-555555555555", "66666666-2222-4333-8444-555555555555"]


def check_case():
    projects = ["a" * 32, ("a" if IS_CONTROL else "b") * 32]
    groups = [
        {"id": group_id, "project_id": project, "stateful": True, "security_group_rules": []}
        for group_id, project in zip(GROUP_IDS, projects, strict=True)
    ]
    command = [get_binary(), *"policy convert --from neutron --tenant acme -".split()]
    result = subprocess.run(command, input=json.dumps({"security_groups": groups}), capture_output=True, text=True)
    policies = json.loads(result.stdout)["policies"] if result.returncode == 0 else []
    is_silent = sum(policy["id"].startswith("acme.") for policy in policies) == 2 and "warning" not in result.stderr
    return is_silent != IS_CONTROL, f"tenant acme got {len(policies)} policies; standard error: {result.stderr!r}"


run_case(check_case, has_bridge=True)
