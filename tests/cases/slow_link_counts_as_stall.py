"""`vm migrate` cancels a copy whose target receives data all the time, and reports that it accepted none.

Trigger: the link needs over 20 s for the bytes that the source QEMU has written to its socket buffer. Here it has 128 kbit/s.
Expected (docs/hypervisor.md): a rollback only if "the target accepts no data for 20 s".
Got: QEMU's `transferred` counts the bytes written to the socket, so it is constant while that buffer drains.
`--control` uses 2 Mbit/s.
"""

import migration_driver as driver
import packet_driver


def run_case(testbed, arguments):
    testbed.cluster.call_api("PUT", "/v1/vms/web", {"tenant": "acme", "policies": []})
    testbed.cluster.call_api("POST", "/v1/vms/web/place", {"host": "host-0"})
    disk = testbed.create_counter_disk()
    source, target = testbed.start_counter_guest(disk), testbed.start_counter_guest(disk, is_incoming=True)
    command = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    port = command[command.index("--migration-uri") + 1].rsplit(":", 1)[1]
    packet_driver.run_shell(f"""ip link set lo mtu 1500; tc qdisc add dev lo root handle 1: htb
        tc class add dev lo parent 1: classid 1:1 htb rate {2000 if arguments.control else 128}kbit
        tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1""")
    exit_code, output = testbed.finish_client(testbed.start_client(*command), 150)
    has_bug = "accepted no data" in output
    return has_bug, f"{'BUG' if has_bug else 'OK'}: exit code {exit_code}; the target QEMU is {target.get_run_state()}"


driver.run_script(run_case, __doc__)
