"""A dead agent stops all traffic of its VMs, and no critical alert of packaging/alerts.yml fires. Needs promtool.

Expected: one that names the host, also while another host has been dead for longer.
--control: the host renews its lease, and no alert names it.
"""

import json
import subprocess
import tempfile

from driver.case import IS_CONTROL, run_case
from driver.environment import REPOSITORY
from driver.errors import require

RULES = REPOSITORY / "packaging/alerts.yml"


def check_case():
    series = {
        'up{job="epochwall-agent", instance="host-1:9742"}': "0x40",
        'epochwall_store_is_leader{job="epochwall-store"}': "1x40",
        'epochwall_leader_silent_hosts{job="epochwall-store"}': "1x40",
        'epochwall_leader_host_silent{job="epochwall-store", host="host-0"}': "1x40",
        'epochwall_leader_host_silent{job="epochwall-store", host="host-1"}': "_x41" if IS_CONTROL else "_x32 1x8",
    }
    check = {
        "expr": 'count(ALERTS{alertstate="firing", severity="critical", host="host-1"}) or vector(0)',
        "eval_time": "10m",
        "exp_samples": [{"labels": "{}", "value": int(not IS_CONTROL)}],
    }
    inputs = [{"series": name, "values": values} for name, values in series.items()]
    test = {"interval": "15s", "input_series": inputs, "promql_expr_test": [check]}
    with tempfile.NamedTemporaryFile("w") as test_file:
        json.dump({"rule_files": [str(RULES)], "evaluation_interval": "15s", "tests": [test]}, test_file)
        test_file.flush()
        result = subprocess.run(["promtool", "test", "rules", test_file.name], capture_output=True, text=True)
    output = " ".join((result.stdout + result.stderr).split())
    require(result.returncode == 0 or "got:" in output, output)
    return result.returncode != 0, output


run_case(check_case, has_bridge=True)
