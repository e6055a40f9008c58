"""A repeated `vm migrate` keeps the guest paused for 60 s if the source's agent does not answer.

Trigger: `vm migrate` is killed during the copy, which then ends. The forwarder of the source's `agent.sock` (`ssh -L` in
docs/hypervisor.md) stalls, or with `--stop-agent` the agent is stopped by SIGSTOP. The command is repeated.
Expected (docs/hypervisor.md, step 3): "The store is asked only if that takes over 500 ms or fails".
Got: the command first waits for the source's port list until the local client's timeout.
`--control`: the forwarder closes its connections instead.
"""

import signal
import time

from driver.processes import replace_option
from driver.proxies import start_unix_proxy
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise

PAUSE_LIMIT_S = 10


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    disk = testbed.create_counter_disk()
    source, target = testbed.start_counter_guest(disk), testbed.start_counter_guest(disk, is_incoming=True)
    proxy, proxy_path = start_unix_proxy(testbed.get_agent_socket("host-0"))
    command = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    command = replace_option(command, "--source-agent", proxy_path)
    source.set_copy_rate(64 << 10)
    client = testbed.start_client(*command)
    source.wait_for_copy_start()
    client.kill()
    client.wait()
    source.set_copy_rate(1 << 30)
    wait_or_raise(lambda: target.get_run_state() == "paused", "the copy has ended")
    if arguments.control:
        proxy.cut_connections()
    elif arguments.stop_agent:
        testbed.signal_agent("host-0", signal.SIGSTOP)
    else:
        proxy.requests_pass.clear()
    start_time = time.monotonic()
    testbed.start_client(*command, "--run-state", "running")
    wait_or_raise(lambda: target.get_run_state() == "running", "the target runs", 90)
    pause_s = time.monotonic() - start_time
    has_bug = pause_s > PAUSE_LIMIT_S
    return (
        has_bug,
        f"the guest stayed paused for {pause_s:.1f} s after the repeat started",
    )


run_testbed_case(check_case, add_arguments=lambda parser: parser.add_argument("--stop-agent", action="store_true"))
