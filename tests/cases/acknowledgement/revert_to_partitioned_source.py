"""`vm migrate` reverts a cutover to a source that is cut off, and discards the healthy target.

Trigger: the source's agent is cut off from every other Epochwall node at the end of the copy, and `--timeout-ms` is
shorter than the lease. The QEMU processes and the sockets that the driver uses stay reachable.
Expected (docs/architecture.md, docs/hypervisor.md): the target's gate opens once the source's lease has expired, and a repeat runs the guest there.
Got: the source still has a lease when the cutover times out, so the driver reverts it. The source's gate cannot open,
and both copies stay paused until the partition ends. Neither a repeat nor `--roll-back` changes that.
`--control` gives the first command a timeout above the lease.
"""

from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case

LEASE_MS = 10_000


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_tap_port("host-0", "web"))
    target = testbed.start_linux_guest(testbed.attach_tap_port("host-1", "web"), is_incoming=True)
    command = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    source.set_copy_rate(1 << 20)
    client = testbed.start_client(*command, "--timeout-ms", 20_000 if arguments.control else 3000)
    source.wait_for_copy_start()
    testbed.cluster.isolate_node("host-0")
    source.set_copy_rate(1 << 30)
    exit_codes = [testbed.finish_client(client)[0]]
    for options in ([], ["--roll-back"]):
        if "running" not in (source.get_run_state(), target.get_run_state()):
            exit_codes.append(testbed.run_client(*command, "--timeout-ms", 20_000, *options)[0])
    is_reachable = is_guest_reachable(5)
    return not is_reachable, (
        f"exit codes {exit_codes}; the source QEMU is {source.get_run_state()}, and "
        f"the target QEMU is {target.get_run_state()}; the guest answers: {is_reachable}"
    )


run_testbed_case(check_case, cluster_arguments=("--lease-ms", str(LEASE_MS)))
