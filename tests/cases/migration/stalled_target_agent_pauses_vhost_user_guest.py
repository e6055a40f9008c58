"""A stalled target agent keeps a vhost-user guest paused without a timeout, and `vm migrate` reports nothing.

Trigger: the target's agent is stopped with SIGSTOP during the copy of a guest with a vhost-user port.
Expected (docs/hypervisor.md): the guest runs on its source, as it does after 6 s with a TAP port.
Got: the target QEMU blocks on a vhost-user request while it loads the NIC. The source has paused the guest and waits for the
return path, and the driver polls it for as long as the stall lasts.
`--control` uses TAP ports.
"""

import os
import signal

from driver.testbed import run_testbed_case
from driver.waiting import poll_condition, wait_or_raise

OBSERVATION_SECONDS = 75


def check_case(testbed, arguments):
    attach_port = testbed.attach_tap_port if arguments.control else testbed.attach_vhost_user_port
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(attach_port("host-0", "web"))
    target = testbed.start_linux_guest(attach_port("host-1", "web"), is_incoming=True)
    source.set_copy_rate(1 << 20)
    client = testbed.start_client(*testbed.get_migration_arguments("web", "host-0", "host-1", source, target))
    source.wait_for_copy_start()
    process_id = testbed.signal_agent("host-1", signal.SIGSTOP)
    testbed.cleanup.callback(os.kill, process_id, signal.SIGCONT)
    source.set_copy_rate(1 << 30)
    wait_or_raise(lambda: source.get_run_state() != "running", "the source has paused the guest")
    has_resumed = poll_condition(lambda: source.get_run_state() == "running", OBSERVATION_SECONDS)
    if has_resumed:
        return False, f"the guest runs on its source; exit code {testbed.finish_client(client)[0]}"
    result = (
        f"after {OBSERVATION_SECONDS} s the source QEMU is {source.get_run_state()}, its migration is "
        f"{source.execute_command('query-migrate')['status']}, and the exit code of the command is {client.poll()}"
    )
    client.send_signal(signal.SIGINT)
    testbed.finish_client(client, 200)
    return True, f"{result}; after SIGINT the source QEMU is {source.get_run_state()}"


run_testbed_case(check_case)
