"""A target that accepts no data in the last phase keeps the guest paused, if the rest of the copy exceeds the socket buffers.

Trigger: the migration's TCP connection is cut just before QEMU pauses the guest with megabytes of memory left to send.
Expected (docs/hypervisor.md, a pause of over `--pause-timeout`): the VM runs on its source.
Got: the source QEMU blocks in its write while it holds its global lock, and answers neither `query-migrate` nor
`migrate_cancel`. The command, a repeat and `--roll-back` all fail, and the guest stays paused.
`--control` leaves the connection alone.
"""

import json
import socket
import time

from driver.namespaces import run_shell
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case


def drop_migration_packets(port):
    run_shell(f"""nft add table ip faults
        nft 'add chain ip faults input {{ type filter hook input priority 0; }}'
        nft 'add rule ip faults input tcp dport {port} drop'""")


def send_message(connection, lines, message):
    connection.sendall(json.dumps({**message, "id": 1}).encode())
    return next(reply for reply in map(json.loads, lines) if "id" in reply)


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_tap_port("host-0", "web"))
    target = testbed.start_linux_guest(testbed.attach_tap_port("host-1", "web"), is_incoming=True)
    command = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    source.set_copy_rate(1 << 20)
    client = testbed.start_client(*command)
    source.wait_for_copy_start()
    time.sleep(1)
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(10)
        connection.connect(str(source.stem.with_suffix(".observer")))
        lines = connection.makefile()
        send_message(connection, lines, {"execute": "qmp_capabilities"})
        if not arguments.control:
            drop_migration_packets(command[command.index("--migration-uri") + 1].rsplit(":", 1)[1])
        # This begins the last phase at once. QEMU's defaults leave up to 38 MiB for it: 300 ms at 128 MiB/s.
        parameters = {"downtime-limit": 2_000_000}
        send_message(connection, lines, {"execute": "migrate-set-parameters", "arguments": parameters})
        started_at = time.monotonic()
        exit_codes = [testbed.finish_client(client, 150)[0]]
        is_reachable = is_guest_reachable(3)
        if not is_reachable:
            exit_codes += [testbed.run_client(*command, *options)[0] for options in ([], ["--roll-back"])]
            is_reachable = is_guest_reachable(3)
    return not is_reachable, (
        f"exit codes {exit_codes}; {time.monotonic() - started_at:.0f} s after the last "
        f"phase began, the guest answers: {is_reachable}"
    )


run_testbed_case(check_case)
