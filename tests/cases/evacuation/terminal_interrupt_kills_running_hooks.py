#!/usr/bin/env python3
"""Ctrl-C in the terminal of `host evacuate` kills the running hooks, and leaves their migrations undecided.

Trigger: the command runs on a pseudo-terminal, and gets Ctrl-C while four hooks run.
Expected (docs/cli.md, Hosts): it "finishes the migrations whose hooks have started".
Got: the hooks share the command's process group, so each dies of SIGINT, and no migration is cut over.
--control: SIGINT goes to the command's process alone.
"""

import os
import pty
import signal
import subprocess

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import wait_until

VMS = [f"vm-{index}" for index in range(4)]


def list_violations():
    with Cluster(
        store_count=1, relay_count=0, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    ) as cluster:
        for vm in VMS:
            cluster.create_vm(vm, "host-0", [build_rule("allow", 1000)])
        hook = cluster.directory / "hook"
        hook.write_text('#!/bin/sh\nset -e\ntouch "$0.started.$1"\nsleep 3\ntouch "$0.finished.$1"\n')
        hook.chmod(0o755)
        count_markers = lambda kind: len(list(cluster.directory.glob(f"hook.{kind}.*")))
        terminal, subordinate = pty.openpty()
        command = cluster.build_client_command("host", "evacuate", "host-0", "--hook", hook)
        client = subprocess.Popen(
            ["setsid", "--ctty", *command],
            stdin=subordinate,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        if wait_until(lambda: count_markers("started") == len(VMS), 20) is None:
            raise RuntimeError("the hooks did not start within 20 s")
        if IS_CONTROL:
            client.send_signal(signal.SIGINT)
        else:
            os.write(terminal, b"\x03")
        output = client.communicate(timeout=30)[0]
        print(output)
        if "interrupted; waiting" not in output:
            raise RuntimeError("the command got no SIGINT")
        undecided_vms = [vm for vm, record in cluster.list_vms().items() if record["migration"]]
        violation = f"{count_markers('finished')} of {len(VMS)} hooks finished; undecided migrations: {undecided_vms}"
        return [violation] * bool(undecided_vms)


run_case(list_violations)
