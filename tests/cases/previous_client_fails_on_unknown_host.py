#!/usr/bin/env python3
"""The client of release 0.2 cannot list hosts or evacuate a healthy one while any host is in the state `unknown`.

Trigger: the client $EPOCHWALL_PREVIOUS_BINARY against this release, just after the agent of host-2 has crashed.
Expected: `host list` and `host evacuate host-0 --hook` work, as they do against a store of release 0.2.
Got: both exit with 1, because the client cannot parse the state.
--control: the client is of this release.
"""

import os
import subprocess

from migration_driver import require_condition, run_script, wait_until

# A crashed host is `unknown` for one lease, which must outlast both commands.
LEASE_MS = 30000


def run_case(testbed, arguments):
    binary = os.environ["EPOCHWALL_BINARY" if arguments.control else "EPOCHWALL_PREVIOUS_BINARY"]

    def get_state():
        return testbed.cluster.call_api("GET", "/v1/hosts/host-2")["state"]

    def run_client(*words):
        result = subprocess.run([binary, *words, *testbed.client_options], capture_output=True, text=True)
        print(f"{' '.join(words)} -> exit {result.returncode}: {(result.stdout + result.stderr)[-300:]}")
        return result.returncode

    for index in range(3):
        testbed.create_vm(f"vm-{index}", f"host-{index}")
    require_condition(run_client("host", "list") == 0, "`host list` fails before the crash")
    testbed.stop_agent("host-2")
    wait_until(lambda: get_state() != "live", "host-2 is not live")
    failures = []
    for words in (["host", "list"], ["host", "evacuate", "host-0", "--hook", "/bin/true"]):
        if exit_code := run_client(*words):
            failures.append(f"`{' '.join(words)}` exits with {exit_code}")
    return bool(failures), "BUG: " + "; ".join(failures) if failures else "every command works"


run_script(run_case, __doc__, needs_qemu=False, host_count=4, cluster_arguments=("--lease-ms", str(LEASE_MS)))
