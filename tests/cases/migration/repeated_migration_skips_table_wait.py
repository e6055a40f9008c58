"""A repeated `vm migrate` cuts over without the connection table, although its first run would have refused to.

Trigger: a firewall blocks the target's agent port, so staging waits for the table. The command is killed during that wait,
and repeated unchanged, as docs/hypervisor.md says.
Expected (docs/api.md, docs/hypervisor.md; docs/operations.md: "A cutover would drop the VM's connections"): the repeat waits for the staging too, and
rolls back. The connections survive.
Got: it copies and cuts over at once, and exits with 0. Every tracked connection is lost.
Control: the same blocked port without the interruption.
"""

import time

from driver.errors import require
from driver.namespaces import run_shell
from driver.rules import EGRESS_RULE
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise
from driver.workloads import count_lost_connections, open_probe_connections

CONNECTION_PORTS = range(20000, 20100)


def check_case(testbed, arguments):
    cluster = testbed.cluster
    cluster.create_vm("web", "host-0", [EGRESS_RULE])
    open_probe_connections(cluster, "host-0", "web", CONNECTION_PORTS)
    disk = testbed.create_counter_disk()
    source, target = testbed.start_counter_guest(disk), testbed.start_counter_guest(disk, is_incoming=True)
    target_command = cluster.nodes["host-1"]["command"]
    listen_flags = " ".join(target_command).replace("=", " ").split()
    agent_address, agent_port = listen_flags[listen_flags.index("--listen") + 1].rsplit(":", 1)
    run_shell(
        "nft add table ip faults; nft 'add chain ip faults input { type filter hook input priority 0; }'; "
        f"nft add rule ip faults input ip daddr {agent_address} tcp dport {agent_port} drop"
    )
    migration_arguments = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    if not arguments.control:
        command = testbed.start_client(*migration_arguments)
        wait_or_raise(lambda: testbed.get_vm("web").get("migration"), "the migration is staged")
        time.sleep(1)
        require(command.poll() is None and source.get_run_state() == "running", "the first run did not wait")
        command.kill()
        command.wait()
    exit_code, _ = testbed.run_client(*migration_arguments)
    host = testbed.get_vm("web")["host"]
    lost_count = count_lost_connections(cluster, host, "web", CONNECTION_PORTS)
    return (
        lost_count > 0,
        f"exit code {exit_code}; the VM is on {host}, and lost {lost_count} of {len(CONNECTION_PORTS)} connections",
    )


run_testbed_case(check_case)
