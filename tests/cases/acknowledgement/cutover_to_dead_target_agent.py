"""If the target's agent dies during the copy, `vm migrate` cuts over to it, and the VM stays paused on both hosts.

Trigger: the target's agent is killed during the copy, and stays down. Both QEMU processes, the source's agent and the
store are healthy. The command is then repeated, and run with `--roll-back`. The control kills the target's QEMU instead.
Expected (docs/hypervisor.md: "the target dies before step 4: the VM runs on its source"; after any interruption the
command "continues or rolls back"): the guest runs and answers on its source.
Got: the release is refused because the target is not connected, so the driver commits the cutover to the dead agent.
That times out, and rules out the abort. Both copies stay paused, and neither a repeat nor `--roll-back` changes that.
"""

from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_tap_port("host-0", "web"))
    target = testbed.start_linux_guest(testbed.attach_tap_port("host-1", "web"), is_incoming=True)
    migration = [*testbed.get_migration_arguments("web", "host-0", "host-1", source, target), "--timeout-ms", 10_000]
    source.set_copy_rate(1 << 20)
    command = testbed.start_client(*migration)
    source.wait_for_copy_start()
    if arguments.control:
        target.process.kill()
    else:
        testbed.stop_agent("host-1")
    source.set_copy_rate(1 << 30)
    exit_codes = [testbed.finish_client(command)[0]]
    for options in ([], ["--roll-back"]):
        if "running" not in (source.get_run_state(), target.get_run_state()):
            exit_codes.append(testbed.run_client(*migration, *options)[0])
    is_reachable = is_guest_reachable(5)
    result = (
        f"the commands exited with {exit_codes}; the source QEMU is {source.get_run_state()}, the target QEMU is "
        f"{target.get_run_state()}, the store places the VM on {testbed.get_vm('web')['host']}, and the guest "
        f"{'answers' if is_reachable else 'does not answer'}"
    )
    return not is_reachable, result


run_testbed_case(check_case)
