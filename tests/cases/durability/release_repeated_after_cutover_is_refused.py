"""`local release` fails when it is repeated after the cutover.

Trigger: a successful release, the cutover, and the same release again once the source has dropped the VM.
Expected: the repeat succeeds, as it does before the cutover.
Got: 409, the VM is not active on this host.
`--control` repeats it before the cutover.
"""

import json
import subprocess

from driver.errors import require
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    epoch = json.loads(testbed.run_client("vm", "migrate", "web", "--to", "host-1", "--prepare", "--json")[1])["epoch"]
    testbed.run_local_command("host-0", "local", "release", "web", "--epoch", epoch)
    if not arguments.control:
        require(testbed.run_client("vm", "migrate", "web", "--cutover")[0] == 0, "the cutover failed")
        wait_or_raise(
            lambda: not testbed.run_local_command("host-0", "local", "status")["gates"], "the source drops the VM"
        )
    command = [testbed.cluster.binary, "local", "release", "web", "--epoch", str(epoch)]
    command += ["--data-directory", testbed.cluster.nodes["host-0"]["data_directory"]]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    has_bug = result.returncode != 0
    return has_bug, f"the repeat exits with {result.returncode}: {result.stderr.strip()}"


run_testbed_case(check_case, needs_qemu=False)
