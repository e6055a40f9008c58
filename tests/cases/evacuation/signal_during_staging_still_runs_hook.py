#!/usr/bin/env python3
"""`vm migrate --hook` ignores SIGINT and SIGTERM while it stages, then starts the hook and moves the VM.

Trigger: the target's agent is paused for 1.5 s, so the staging waits. The command gets SIGINT and SIGTERM meanwhile.
Expected: no hook starts after the operator has cancelled the command, as in release 0.2.
Got: the hook runs, the migration is cut over, and the exit code is 0.
--control: the signals arrive while the hook runs, where docs/cli.md says that they do not prevent the cutover.
"""

import os
import signal
import time

from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    started_file = testbed.directory / "hook-started"
    hook = testbed.write_program("hook", f"touch {started_file}; sleep 1")
    process_id = testbed.signal_agent("host-1", 0 if arguments.control else signal.SIGSTOP)
    client = testbed.start_client("vm", "migrate", "web", "--to", "host-1", "--hook", hook)
    wait_or_raise(
        started_file.exists if arguments.control else lambda: testbed.get_vm("web")["migration"], "it has begun"
    )
    had_started = started_file.exists()
    client.send_signal(signal.SIGINT)
    client.send_signal(signal.SIGTERM)
    time.sleep(1.5)
    os.kill(process_id, signal.SIGCONT)
    exit_code, _ = testbed.finish_client(client)
    has_bug = started_file.exists() and not had_started
    result = (
        f"the hook started after the signals: {has_bug}; exit code {exit_code}; host {testbed.get_vm('web')['host']}"
    )
    return has_bug, f"{result}"


run_testbed_case(check_case, needs_qemu=False)
