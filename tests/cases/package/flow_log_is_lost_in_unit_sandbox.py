"""An agent that the package has upgraded from release 0.3 accepts the documented flow log, and writes no record.

Trigger: under systemd, the package's upgrade, which reloads the agent. Then `flow-log-file = "/var/log/epochwall/flows.jsonl"` and a
reload, as in docs/flow-logs.md. With --other-directory, a new installation with /var/log/flows.jsonl.
Expected (docs/flow-logs.md): "a reload applies it", "The package's unit can write to /var/log/epochwall", and "The agent refuses to
start with a file that it can never open".
Got: the reload succeeds, and the file is never created. The successor has its predecessor's mount namespace, in which
`ProtectSystem=strict` has made the directory read-only, and EROFS counts as temporary. No `would_drop` record reports the flow.
--control: the agent is restarted after the upgrade.
"""

import os
import shutil
import subprocess
import sys

from driver.case import IS_CONTROL
from driver.debian_machine import CLUSTER_SCRIPT, run_machine_case
from driver.environment import REPOSITORY

IS_UPGRADE = IS_CONTROL or "--other-directory" not in sys.argv
LOG_PATH = "/var/log/epochwall/flows.jsonl" if IS_UPGRADE else "/var/log/flows.jsonl"
UNIT_PATH = "/lib/systemd/system/epochwall-agent.service"
PREVIOUS_COMMIT = "17fa28e8"
# The store node has the new release from the start, as in the checklist.
INSTALL_PREVIOUS_RELEASE = f"""
mv /usr/bin/epochwall /new-binary; cp /previous-binary /usr/bin/epochwall
mv {UNIT_PATH} /new-unit; cp /previous-unit {UNIT_PATH}
systemctl daemon-reload
mkdir /run/bin; ln -s /new-binary /run/bin/epochwall; export PATH=/run/bin:$PATH
"""
UPGRADE = f"""
cp /new-binary /usr/bin/epochwall.new; mv /usr/bin/epochwall.new /usr/bin/epochwall; cp /new-unit {UNIT_PATH}
sh /postinst configure
{"systemctl restart epochwall-agent" if IS_CONTROL else ""}
wait_until sh -c 'epochwall host list --json | grep -E "feature_level.: ?5"'
"""


def check_case(machine):
    shutil.copy(os.environ["EPOCHWALL_0_3_BINARY"], machine.root / "previous-binary")
    command = ["git", "-C", REPOSITORY, "show", f"{PREVIOUS_COMMIT}:packaging/systemd/epochwall-agent.service"]
    machine.write_file("previous-unit", subprocess.check_output(command, text=True))
    results = machine.run_script(f"""
sh /postinst configure
{INSTALL_PREVIOUS_RELEASE if IS_UPGRADE else ""}
{CLUSTER_SCRIPT}
{UPGRADE if IS_UPGRADE else ""}
epochwall host list
echo 'flow-log-file = "{LOG_PATH}"' >>/etc/epochwall/agent.toml
systemctl reload epochwall-agent || {{ report is_refused true; report is_finished true; exit; }}
ip link add br0 up type bridge; ip address add 10.0.0.1/24 dev br0
ip netns add guest; ip link add tap0 type veth peer name eth0 address 52:54:00:00:00:05 netns guest
ip -n guest address add 10.0.0.5/24 dev eth0; ip -n guest link set eth0 up
wait_until epochwall vm create web-1 --tenant acme --mac 52:54:00:00:00:05 --addresses 10.0.0.5 --mode observe
epochwall vm place web-1 --host agent
epochwall port plug web-1 --tap tap0 --bridge br0
report connection "$(ip netns exec guest timeout 10 bash -c 'exec 3<>/dev/tcp/10.0.0.1/23' 2>&1 | tail -n 1)"
sleep 3
report record_count "$(grep -sc would_drop {LOG_PATH} || true)"
report lost_metric "$(curl --silent http://127.0.0.1:9742/metrics | grep '^epochwall.*flow_records' | tr '\\n' ' ')"
journalctl --quiet --output cat --unit epochwall-agent | grep 'flow records' || true
""")
    if "is_refused" in results:
        return False, "the reload was refused"
    if "refused" not in results["connection"]:
        raise RuntimeError(f"the guest's SYN did not reach the bridge: {results['connection']!r}")
    record_count = int(results["record_count"] or 0)
    return record_count == 0, f"the reload has succeeded, and {LOG_PATH} has {record_count} records of an observed flow"


run_machine_case(check_case)
