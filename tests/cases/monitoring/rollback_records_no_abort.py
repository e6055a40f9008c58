"""After a restart of the source agent, `--roll-back` resumes the source without recording the abort.

Trigger: the source agent is restarted (SIGTERM) during the copy, so the driver must cut over through the store. Its
request is delayed in the network, the operator kills the waiting command and runs it with `--roll-back`, and the request
then arrives. The control does not restart the agent: there the target agent's socket is unreachable at step 3 instead,
which leads to the same delayed cutover.
Expected (docs/hypervisor.md: "a source that has sent everything resumes only after the store has recorded the abort"):
once `--roll-back` has printed "running on its source", the late cutover is refused and the source's gate stays open.
Got: `--roll-back` exits with 0 and writes nothing. The late cutover commits, and moves the gate to a host whose QEMU
the rollback has quit. The VM runs on its source without a network.
"""

import signal
import time
import urllib.parse

from driver.errors import require
from driver.processes import replace_option
from driver.proxies import start_tcp_proxy, start_unix_proxy
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_tap_port("host-0", "web"))
    target = testbed.start_linux_guest(testbed.attach_tap_port("host-1", "web"), is_incoming=True)
    migration = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    api_url = urllib.parse.urlsplit(testbed.cluster.api_urls[0])
    store_proxy, store_port = start_tcp_proxy(api_url.port, api_url.hostname)
    agent_proxy, agent_path = start_unix_proxy(testbed.get_agent_socket("host-1"))
    direct_options = testbed.client_options
    testbed.client_options = replace_option(direct_options, "--api", f"https://{api_url.hostname}:{store_port}")
    source.set_copy_rate(1 << 20)
    command = testbed.start_client(*replace_option(migration, "--target-agent", agent_path))
    testbed.client_options = direct_options
    source.wait_for_copy_start()
    if arguments.control:
        agent_proxy.cut_connections()
    else:
        testbed.stop_agent("host-0", signal.SIGTERM)
        testbed.start_agent("host-0")
        wait_or_raise(lambda: testbed.is_gate_open("host-0", "web"), "the source's gate has reopened")
    store_proxy.requests_pass.clear()
    source.set_copy_rate(1 << 30)
    wait_or_raise(
        lambda: source.get_run_state() == "postmigrate" and store_proxy.held_byte_count > 0, "the cutover is sent"
    )
    time.sleep(0.1)
    command.kill()
    command.wait()
    exit_code, _ = testbed.run_client(*migration, "--roll-back")
    require(exit_code == 0 and is_guest_reachable(), "the rollback failed")
    print(
        f"  after the rollback, recovered_migration_epoch is {testbed.get_vm('web').get('recovered_migration_epoch')}"
    )
    store_proxy.requests_pass.set()
    time.sleep(3)
    is_reachable = is_guest_reachable(5)
    result = (
        f"the source QEMU is {source.get_run_state()}, the target QEMU is {target.get_run_state()}, the store places the VM on "
        f"{testbed.get_vm('web')['host']}, and the guest {'answers' if is_reachable else 'no longer answers'}"
    )
    return not is_reachable, result


run_testbed_case(check_case)
