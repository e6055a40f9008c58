"""A hook outlives a command whose process group is killed, ignores `--hook-timeout`, and runs beside the repeat's hook.

Trigger: SIGKILL goes to the process group of `vm migrate --hook`, as from `timeout -s KILL` or a job runner. The
operator repeats the command.
Expected (docs/cli.md): the repeat "runs the hook again", and a hook ends at `--hook-timeout`.
Got: two hooks run at once for one VM and epoch, and nothing ever ends the first.
`--control` sends no signal, and repeats the command after its hook's timeout.
`--slow-exit`: the hook takes 2 s to exit after SIGTERM. `--stop`: the signal is SIGSTOP, so only the timeout can end the hook.
"""

import os
import signal
import subprocess

from driver.processes import has_exited
from driver.testbed import run_testbed_case
from driver.waiting import poll_condition, wait_or_raise


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    id_file = testbed.directory / "hook-ids"
    body = "trap 'sleep 2' TERM; sleep 30 & wait" if arguments.slow_exit else "exec sleep 30"
    hook = testbed.write_program("hook", f"echo $$ >>{id_file}; {body}")
    list_hook_ids = lambda: list(map(int, id_file.read_text().split())) if id_file.exists() else []
    count_running_hooks = lambda: sum(not has_exited(hook_id) for hook_id in list_hook_ids())
    command = testbed.get_client_command(
        "vm", "migrate", "web", "--to", "host-1", "--hook", hook, "--hook-timeout", "3s"
    )
    client = testbed.start_process(command, start_new_session=True, stdout=subprocess.DEVNULL)
    wait_or_raise(lambda: len(list_hook_ids()) == 1, "the hook runs")
    if arguments.stop:
        os.killpg(client.pid, signal.SIGSTOP)
        has_ended = poll_condition(lambda: count_running_hooks() == 0, 20)
        return not has_ended, f"the hook of the stopped command ended at its timeout: {has_ended}"
    if not arguments.control:
        os.killpg(client.pid, signal.SIGKILL)
    client.wait(30)
    repeat = testbed.start_process(command, stdout=subprocess.DEVNULL)
    wait_or_raise(lambda: len(list_hook_ids()) == 2, "the repeat's hook runs")
    concurrent_count = count_running_hooks()
    repeat.wait(30)
    has_bug = concurrent_count > 1
    return has_bug, (f"{concurrent_count} hooks ran at once; {count_running_hooks()} still run after --hook-timeout")


def add_arguments(parser):
    parser.add_argument("--slow-exit", action="store_true")
    parser.add_argument("--stop", action="store_true")


run_testbed_case(check_case, needs_qemu=False, add_arguments=add_arguments)
