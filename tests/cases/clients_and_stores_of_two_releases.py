#!/usr/bin/env python3
"""A command of one release fails half-way against a store of the other.

Trigger: this client against store nodes of release 0.2 ($EPOCHWALL_PREVIOUS_BINARY), as before or during an upgrade.
Expected (J7, J17, H22, E19): a command works, or it is refused with the reason and changes nothing.
Got: `cluster status` and `host evacuate --hook` get 400, the latter after its cordon, a failed hook is not aborted, and
`host evacuate --cold` moves the VM and exits with 4.
--previous-client: the client of release 0.2 against this release, just after an agent has crashed. It cannot parse the
state `unknown`, so it must change nothing then, and work once the state is known.
--control: the client is of the store's release.
"""

import os
import subprocess
import sys

from migration_driver import run_script, wait_until

os.environ.setdefault("CURRENT_BINARY", os.environ["EPOCHWALL_BINARY"])
STORE_BINARY, CLIENT_BINARY = os.environ["EPOCHWALL_PREVIOUS_BINARY"], os.environ["CURRENT_BINARY"]
if "--previous-client" in sys.argv:
    STORE_BINARY, CLIENT_BINARY = CLIENT_BINARY, STORE_BINARY
os.environ["EPOCHWALL_BINARY"] = STORE_BINARY


def run_case(testbed, arguments):
    failures = []

    def run_client(*words):
        binary = STORE_BINARY if arguments.control else CLIENT_BINARY
        result = subprocess.run([binary, *words, *testbed.client_options], capture_output=True, text=True)
        print(f"{' '.join(words)} -> exit {result.returncode}: {(result.stdout + result.stderr)[-300:]}")
        return result

    def expect_success(*words):
        if exit_code := run_client(*words).returncode:
            failures.append(f"`{' '.join(words)}` exits with {exit_code}")

    def read_placements():
        vms, hosts = (testbed.cluster.call_api("GET", f"/v1/{kind}")["items"] for kind in ("vms", "hosts"))
        return [vm["latest_epoch"] for vm in vms], [host["is_cordoned"] for host in hosts]

    def expect_success_or_refusal(reason, exit_code, *words):
        placements, result = read_placements(), run_client(*words)
        is_refused = result.returncode == exit_code and reason in result.stderr and read_placements() == placements
        if result.returncode == 0 and testbed.cluster.call_api("GET", f"/v1/vms?host={words[2]}")["items"]:
            failures.append(f"`{' '.join(words)}` exits with 0, and {words[2]} still has a VM")
        elif result.returncode and not is_refused:
            failures.append(f"`{' '.join(words)}` exits with {result.returncode}, and is no refusal without a change")

    def get_state(host):
        return testbed.cluster.call_api("GET", f"/v1/hosts/{host}")["state"]

    for index in range(3):
        testbed.create_vm(f"vm-{index}", f"host-{index}")
    if arguments.previous_client:
        testbed.stop_agent("host-2")
        wait_until(lambda: get_state("host-2") != "live", "host-2 is not live")
        expect_success_or_refusal("unknown variant", 1, "host", "evacuate", "host-0", "--hook", "/bin/true")
        wait_until(lambda: get_state("host-2") != "unknown", "the state of host-2 is known")
        expect_success("host", "list")
        expect_success("host", "evacuate", "host-0", "--hook", "/bin/true")
        expect_success("host", "evacuate", "host-2", "--cold")
    else:
        reason = "needs feature level 3"
        expect_success("cluster", "status")
        run_client("vm", "migrate", "vm-1", "--to", "host-3", "--hook", "/bin/false")
        if testbed.get_vm("vm-1")["migration"]:
            failures.append("a failed hook is not aborted")
        expect_success_or_refusal(reason, 4, "host", "evacuate", "host-0", "--hook", "/bin/true", "--to", "host-3")
        testbed.stop_agent("host-2")
        wait_until(lambda: get_state("host-2") != "live", "host-2 is not live")
        expect_success_or_refusal(reason, 4, "host", "evacuate", "host-2", "--cold")
    return bool(failures), "BUG: " + "; ".join(failures) if failures else "OK: no command fails half-way"


run_script(
    run_case,
    __doc__,
    needs_qemu=False,
    host_count=4,
    add_arguments=lambda parser: parser.add_argument("--previous-client", action="store_true"),
)
