#!/usr/bin/env python3
"""Repeating `policy rollback` after exit code 6, as the tutorial says, restores the rule that it had removed.

Trigger: a tenant opens port 22 by mistake, and runs `policy rollback` while the VM's host is paused for 3 s. The command exits
with 6 after `--timeout-ms 1000`. docs/tutorial.md ("Undo it") says to repeat the command.
Expected (P5, docs/cli.md, docs/tutorial.md): once the repeated command has exited with 0, port 22 is dropped.
Got: the repeat rolls back the first rollback, prints "revision N is enforced", and exits with 0. Port 22 is forwarded.
--address-set: the same with `address-set rollback`. --control: the host is not paused, so the first command succeeds.
"""

import signal
import sys
import threading

from driver.case import IS_CONTROL
from driver.rule_cluster import HOST, run_rule_case

IS_ADDRESS_SET = "--address-set" in sys.argv
OUTSIDE_ADDRESS = "198.51.100.7"


def list_failures(cluster):
    office_rule = {
        "id": "ssh",
        "priority": 100,
        "direction": "ingress",
        "action": "allow",
        "protocol": "tcp",
        "source_set": "acme.office",
        "destination_ports": "22",
    }
    cluster.call_api("PUT", "/v1/address-sets/acme.office", {"addresses": ["203.0.113.0/24"]})
    cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": [office_rule]})
    cluster.place_vm("web", ["acme.web"])
    if IS_ADDRESS_SET:
        cluster.call_api("PATCH", "/v1/address-sets/acme.office", {"add": ["0.0.0.0/0"]})
    else:
        open_rule = {
            "id": "mistake",
            "priority": 100,
            "direction": "ingress",
            "action": "allow",
            "protocol": "tcp",
            "destination_ports": "22",
        }
        cluster.call_api("PATCH", "/v1/policies/acme.web", {"add": [open_rule]})
    cluster.token = cluster.run_client("token", "create", "alice", "--tenant", "acme").stdout.strip()
    command = ["address-set", "rollback", "acme.office"] if IS_ADDRESS_SET else ["policy", "rollback", "acme.web"]
    resume_timer = threading.Timer(3, cluster.signal_nodes, [signal.SIGCONT, HOST])
    if not IS_CONTROL:
        cluster.signal_nodes(signal.SIGSTOP, HOST)
    resume_timer.start()
    result = cluster.run_client(*command, "--timeout-ms", 1000, check=False)
    print(f"{result.stdout}{result.stderr}exit code {result.returncode}")
    resume_timer.join()
    if result.returncode == 6:
        result = cluster.run_client(*command, check=False)
        print(f"{result.stdout}{result.stderr}exit code {result.returncode}")
    if cluster.is_packet_forwarded("web", OUTSIDE_ADDRESS, "10.0.0.5", 22):
        return [
            f"`{' '.join(command)}` exited with {result.returncode}, and port 22 is open to {OUTSIDE_ADDRESS} again"
        ]
    return []


run_rule_case(list_failures)
