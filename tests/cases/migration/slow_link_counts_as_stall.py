"""`vm migrate` cancels a copy whose target receives data all the time, and reports that it accepted none.

Trigger: the link needs over 20 s for the bytes that the source QEMU has written to its socket buffer. Here it has 128 kbit/s.
Expected (docs/hypervisor.md): the guest is paused meanwhile, so the VM returns to its source at `--pause-timeout`, and the
error names that option. With `--long-timeout`, the option is raised, and the VM moves.
Got: QEMU's `transferred` counts the bytes written to the socket, so it is constant while that buffer drains. No option
let the copy finish.
`--control` uses 2 Mbit/s.
"""

from driver.namespaces import run_shell
from driver.testbed import run_testbed_case


def check_case(testbed, arguments):
    testbed.cluster.call_api("PUT", "/v1/vms/web", {"tenant": "acme", "policies": []})
    testbed.cluster.call_api("POST", "/v1/vms/web/place", {"host": "host-0"})
    disk = testbed.create_counter_disk()
    source, target = testbed.start_counter_guest(disk), testbed.start_counter_guest(disk, is_incoming=True)
    command = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    port = command[command.index("--migration-uri") + 1].rsplit(":", 1)[1]
    run_shell(f"""ip link set lo mtu 1500; tc qdisc add dev lo root handle 1: htb
        tc class add dev lo parent 1: classid 1:1 htb rate {2000 if arguments.control else 128}kbit
        tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1""")
    command += ["--pause-timeout", "5m"] * arguments.long_timeout
    exit_code, output = testbed.finish_client(testbed.start_client(*command), 300)
    run_states = [source.get_run_state(), target.get_run_state()]
    if arguments.control or arguments.long_timeout:
        has_bug = exit_code != 0 or run_states[1] != "running"
    else:
        has_bug = "--pause-timeout" not in output or run_states != ["running", "absent"]
    return has_bug, f"exit code {exit_code}; the source and target QEMU are {run_states}"


run_testbed_case(check_case, add_arguments=lambda parser: parser.add_argument("--long-timeout", action="store_true"))
