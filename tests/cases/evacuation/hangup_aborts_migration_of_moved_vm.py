"""After a hangup of the terminal, a hook that has moved its VM fails on its output, and the command aborts the migration.

Trigger: the terminal of `host evacuate --hook` closes, as when an ssh session ends, while the hook migrates a QEMU guest.
The hook's last command is an `echo`.
Expected (docs/cli.md, Hosts): the migration is finished, or it stays undecided so that a repeat finishes it.
Got: the hook survives in its own session, but its output is the closed terminal. `echo` gets EIO, so the hook exits with 1,
which the command takes for "the VM has not moved". The guest runs on the target, and its gate is open on the source.
`--control` leaves the terminal open.
"""

import os
import pty
import subprocess
import sys

from driver.environment import REPOSITORY
from driver.processes import has_exited
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise

MOVER_SOURCE = """
import pathlib, sys, time
from driver.qemu import Qemu
from driver.waiting import wait_or_raise
source, target = (Qemu(None, pathlib.Path(stem)) for stem in sys.argv[1:])
target.execute_command("migrate-incoming", {"uri": "tcp:127.0.0.1:14999"})
source.execute_command("migrate", {"uri": "tcp:127.0.0.1:14999"})
wait_or_raise(lambda: target.get_run_state() == "running", "the target runs")
"""


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_tap_port("host-0", "web"))
    target = testbed.start_linux_guest(testbed.attach_tap_port("host-1", "web"), is_incoming=True)
    mover = testbed.directory / "mover.py"
    mover.write_text(MOVER_SOURCE)
    move_command = f"PYTHONPATH={REPOSITORY}/tests {sys.executable} -B {mover} {source.stem} {target.stem}"
    hook = testbed.write_program("hook", f'set -e\n{move_command}\necho "$1 runs on $2"')
    source.set_copy_rate(1 << 20)
    terminal, subordinate = pty.openpty()
    command = testbed.get_client_command("host", "evacuate", "host-0", "--hook", hook)
    # The shell leads the session, and passes the hangup on to its foreground process group by exiting.
    shell_command = ["setsid", "--ctty", "sh", "-c", '"$@"; true', "sh", *command]
    shell = subprocess.Popen(shell_command, stdin=subordinate, stdout=subordinate, stderr=subordinate)
    os.close(subordinate)
    source.wait_for_copy_start()
    with open(f"/proc/{shell.pid}/task/{shell.pid}/children") as children:
        client_id = int(children.read())
    if not arguments.control:
        os.close(terminal)
    source.set_copy_rate(1 << 30)
    wait_or_raise(lambda: has_exited(client_id), "the command has exited")
    wait_or_raise(lambda: target.get_run_state() == "running", "the guest runs on its target")
    record = testbed.get_vm("web")
    decision = record["current_migration"]["decision"]
    has_bug = decision == "abort"
    return has_bug, (
        f"the source QEMU is {source.get_run_state()}, and the target QEMU is running; the "
        f"decision is {decision}; the VM is placed on {record['host']}; the guest answers: {is_guest_reachable(3)}"
    )


run_testbed_case(check_case)
