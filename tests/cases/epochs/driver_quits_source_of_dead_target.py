#!/usr/bin/env python3
"""If the target QEMU dies during step 3, `vm migrate` quits the source QEMU, which has the only copy of the VM.

Trigger: the target QEMU is killed after the source has released the gate, while the agent's reply is delayed by DELAY_S.
The store has recorded nothing, so a rollback is still possible.
Expected (docs/hypervisor.md: "the target dies before step 4: the VM runs on its source").
Got: the driver quits the source without a look at the target, and both copies are gone.
--control: the same delay without the kill.
"""

import time

from driver.errors import require
from driver.processes import replace_option
from driver.proxies import start_unix_proxy
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise

DELAY_S = 0.3


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_tap_port("host-0", "web"))
    target = testbed.start_linux_guest(testbed.attach_tap_port("host-1", "web"), is_incoming=True)
    migration = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    agent_proxy, agent_path = start_unix_proxy(testbed.get_agent_socket("host-0"))
    source.set_copy_rate(1 << 20)
    command = testbed.start_client(*replace_option(migration, "--source-agent", agent_path))
    source.wait_for_copy_start()
    agent_proxy.replies_pass.clear()
    source.set_copy_rate(1 << 30)
    wait_or_raise(lambda: agent_proxy.held_byte_count > 0, "the source agent has answered the release")
    require(source.get_run_state() == "postmigrate", "step 4 has begun before the trigger")
    if not arguments.control:
        target.process.kill()
        target.process.wait()
    time.sleep(DELAY_S)
    agent_proxy.replies_pass.set()
    exit_code, _ = testbed.finish_client(command)
    if exit_code != 0:
        testbed.run_client(*migration)
    is_reachable = is_guest_reachable(5)
    return not is_reachable, (
        f"the source QEMU is {source.get_run_state()}, the target QEMU is {target.get_run_state()}, and the guest "
        f"{'answers' if is_reachable else 'does not answer'}"
    )


run_testbed_case(check_case)
