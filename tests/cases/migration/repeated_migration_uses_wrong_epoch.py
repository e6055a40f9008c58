#!/usr/bin/env python3
"""Once the source agent has restarted during a migration, no repeat of `vm migrate` can finish it after its cutover.

Trigger (--case source-crash): the source host crashes as the copy ends, with QEMU, the agent and the driver, and its agent
returns. The operator follows docs/hypervisor.md: `vm migrate VM --cutover`, and the same command again.
Trigger (--case lost-reply): the source agent restarts (SIGTERM) during the copy. The driver's cutover commits, its reply
is delayed, and the driver is killed. The operator repeats the command.
Expected (docs/hypervisor.md, docs/architecture.md): the repeat resumes the target, which has the only current copy and the open gate.
Got: every repeat fails with 409 not-staged, `--roll-back` is refused, and the VM stays paused.
--control: the source agent stays down (source-crash), or is not restarted (lost-reply).
"""

import signal
import urllib.parse

from driver.errors import require
from driver.processes import replace_option
from driver.proxies import start_tcp_proxy, start_unix_proxy
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise

REPEAT_COUNT = 2


def restart_source_agent(testbed, signal_number):
    testbed.stop_agent("host-0", signal_number)
    testbed.start_agent("host-0")
    wait_or_raise(
        lambda: testbed.get_vm("web")["recovered_migration_epoch"] and testbed.is_gate_open("host-0", "web"),
        "the source's gate has reopened",
    )


def crash_source_host(testbed, migration, source, target, is_control):
    command = testbed.start_client(*migration)
    source.wait_for_copy_start()
    command.kill()
    command.wait()
    source.set_copy_rate(1 << 30)
    wait_or_raise(
        lambda: (source.get_run_state(), target.get_run_state()) == ("postmigrate", "paused"), "the copy has ended"
    )
    source.process.kill()
    source.process.wait()
    if is_control:
        testbed.stop_agent("host-0")
    else:
        restart_source_agent(testbed, signal.SIGKILL)
    require(testbed.run_client("vm", "migrate", "web", "--cutover")[0] == 0, "--cutover failed")


def delay_cutover_reply(testbed, migration, source, target, is_control):
    api_url = urllib.parse.urlsplit(testbed.cluster.api_urls[0])
    store_proxy, store_port = start_tcp_proxy(api_url.port, api_url.hostname)
    agent_proxy, agent_path = start_unix_proxy(testbed.get_agent_socket("host-0"))
    direct_options = testbed.client_options
    testbed.client_options = replace_option(direct_options, "--api", f"https://{api_url.hostname}:{store_port}")
    command = testbed.start_client(*replace_option(migration, "--source-agent", agent_path))
    testbed.client_options = direct_options
    source.wait_for_copy_start()
    if is_control:
        agent_proxy.cut_connections()
    else:
        restart_source_agent(testbed, signal.SIGTERM)
    store_proxy.replies_pass.clear()
    source.set_copy_rate(1 << 30)
    wait_or_raise(lambda: testbed.is_gate_open("host-1", "web"), "the driver's cutover has opened the target's gate")
    command.kill()
    command.wait()


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_tap_port("host-0", "web"))
    target = testbed.start_linux_guest(testbed.attach_tap_port("host-1", "web"), is_incoming=True)
    migration = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    source.set_copy_rate(1 << 20)
    interrupt_migration = crash_source_host if arguments.case == "source-crash" else delay_cutover_reply
    interrupt_migration(testbed, migration, source, target, arguments.control)
    migration += ["--run-state", "running"]
    exit_codes = [testbed.run_client(*migration)[0] for _ in range(REPEAT_COUNT)]
    if target.get_run_state() != "running":
        exit_codes.append(testbed.run_client(*migration, "--roll-back")[0])
    is_reachable = is_guest_reachable(5)
    return not is_reachable, (
        f"the exit codes are {exit_codes}, the source QEMU is {source.get_run_state()}, the target QEMU is "
        f"{target.get_run_state()}, and the guest {'answers' if is_reachable else 'does not answer'}"
    )


run_testbed_case(
    check_case,
    add_arguments=lambda parser: parser.add_argument(
        "--case", choices=["source-crash", "lost-reply"], default="source-crash"
    ),
)
