"""One front end with truncated memory makes every takeover of the host's agent fail.

Trigger: a vhost-user front end shrinks its memory file after SET_MEM_TABLE, and keeps the pages of its rings. The operator
then runs `local restart`, as `systemctl reload` and a package upgrade do, three times. The control does not shrink it.
Expected (docs/vhost-user.md: for "memory that is truncated while mapped" the agent "disconnects that front end"): only
that port is affected, and the takeover succeeds.
Got: every takeover fails, because the successor cannot map that one port's memory.
"""

import subprocess

from driver.testbed import run_testbed_case
from driver.vhost_user import MockGuest


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    guest = MockGuest(testbed.directory / "web.vhost")
    testbed.run_local_command(
        "host-0",
        "port",
        "attach",
        "web",
        "--vhost-user",
        testbed.directory / "web.vhost",
        "--uplink",
        testbed.create_uplink(),
    )
    guest.start_device(1 << 32)
    if not arguments.control:
        guest.memory.resize(len(guest.memory) // 2)
    command = [
        testbed.cluster.binary,
        "local",
        "restart",
        "--data-directory",
        testbed.cluster.nodes["host-0"]["data_directory"],
    ]
    results = [subprocess.run(command, capture_output=True, text=True) for _ in range(3)]
    exit_codes = [result.returncode for result in results]
    return any(exit_codes), f"`local restart` exited with {exit_codes} {results[-1].stderr.strip()}"


run_testbed_case(check_case, needs_qemu=False)
