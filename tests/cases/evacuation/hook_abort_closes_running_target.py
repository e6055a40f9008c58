"""After a short store outage, `host evacuate --hook` aborts a migration whose VM already runs on its target.

Trigger: the hook is the product's own QEMU driver, `vm migrate --source-qmp ...`. The store is down from the copy until
that driver has failed at step 5 ("the VM runs on its target, but the store has not recorded that"), and then returns.
The timeout of the hook's command is 5 s, only to shorten the run. The control has no outage.
Expected (docs/hypervisor.md: "The store is down after step 1: the VM runs on its target. The command fails at step 5,
and is to be repeated"): the guest keeps its network on the target, at the latest once the hook's command is repeated.
Got: the guest answers throughout the outage, and loses its network when the store returns, because the evacuation
aborts the migration. The source QEMU has quit by then. Repeating the hook's command answers "nothing was changed".
"""

import shlex
import signal
import time

from driver.errors import require
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise


def check_case(testbed, arguments):
    cluster = testbed.cluster
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_tap_port("host-0", "web"))
    target = testbed.start_linux_guest(testbed.attach_tap_port("host-1", "web"), is_incoming=True)
    migration = [*testbed.get_migration_arguments("web", "host-0", "host-1", source, target), "--timeout-ms", 5000]
    end_file = testbed.directory / "hook-ended"
    hook = testbed.write_program(
        "hook", f"{shlex.join(testbed.get_client_command(*migration))}\ncode=$?; touch {end_file}; exit $code"
    )
    source.set_copy_rate(1 << 20)
    evacuation = testbed.start_client("host", "evacuate", "host-0", "--hook", hook)
    source.wait_for_copy_start()
    stores = [] if arguments.control else cluster.list_nodes("store")
    for store in stores:
        cluster.signal_nodes(signal.SIGKILL, store)
    source.set_copy_rate(1 << 30)
    wait_or_raise(end_file.exists, "the hook has ended", 60)
    require(target.get_run_state() == "running" and is_guest_reachable(), "the guest does not answer on its target")
    for store in stores:
        cluster.start_nodes(store)
    testbed.finish_client(evacuation)
    time.sleep(2)
    exit_code, _ = testbed.run_client(*migration)
    is_reachable = is_guest_reachable()
    result = (
        f"the source QEMU is {source.get_run_state()}, the target QEMU is {target.get_run_state()}, the store places the VM on "
        f"{testbed.get_vm('web')['host']}, the repeated hook command exited with {exit_code}, and the guest "
        f"{'answers' if is_reachable else 'did not answer for 10 s'}"
    )
    return not is_reachable, result


run_testbed_case(check_case)
