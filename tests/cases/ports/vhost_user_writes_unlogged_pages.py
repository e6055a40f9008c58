"""A vhost-user port writes guest pages without logging them when its rings restart during a migration.

Trigger: during the copy, while datagrams arrive, the guest is paused and resumed (QMP `stop` and `cont`). QEMU then
starts the rings again, and only afterwards sends a new dirty-page log. The script pauses the guest again right after
`cont`, so that the guest does not touch those pages itself, and kills the driver, so that both copies stay paused. The
control only pauses the guest, under the same traffic.
Expected (docs/vhost-user.md: "The port logs each page that it writes"): both copies have the same memory.
Got: the port marks the pages in the previous log, which QEMU has freed. The target's used ring says that the frames
were delivered, and their buffers hold older bytes.
"""

import json
import os
import socket
import subprocess
import sys
import time

from driver.addresses import GUEST_ADDRESS, GUEST_MAC
from driver.errors import require
from driver.namespaces import run_shell
from driver.rules import ECHO_RULE, build_rule
from driver.sockets import is_guest_reachable
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise

MEMORY_BYTES, PAGE_BYTES = 128 << 20, 4096
SENDER = """
import socket, sys
sender, payload = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), sys.argv[2].encode().ljust(1400, b".")
print(flush=True)
while True:
    sender.sendto(payload, (sys.argv[1], 6000))
"""


def read_memory(copy):
    path = copy.stem.with_suffix(".memory")
    copy.execute_command("pmemsave", {"val": 0, "size": MEMORY_BYTES, "filename": str(path)})
    content = path.read_bytes()
    path.unlink()
    return content


def resume_and_pause(copy):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(copy.stem.with_suffix(".observer")))
        connection.sendall(
            b"".join(
                json.dumps({"execute": name, "id": name}).encode() for name in ("qmp_capabilities", "cont", "stop")
            )
        )
        next(reply for reply in map(json.loads, connection.makefile()) if reply.get("id") == "stop")


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0", [ECHO_RULE, build_rule("udp", 6000)])
    source = testbed.start_linux_guest(
        testbed.attach_vhost_user_port("host-0", "web"), device_options=",rx_queue_size=1024"
    )
    target = testbed.start_linux_guest(testbed.attach_vhost_user_port("host-1", "web"), True, ",rx_queue_size=1024")
    require(is_guest_reachable(), "the guest does not answer")
    run_shell(f"ip neighbor replace {GUEST_ADDRESS} lladdr {GUEST_MAC} dev eth0", "client")
    source.set_copy_rate(16 << 20)
    command = testbed.start_client(*testbed.get_migration_arguments("web", "host-0", "host-1", source, target))
    source.wait_for_copy_start()
    command.kill()
    wait_or_raise(
        lambda: source.execute_command("query-migrate")["ram"]["remaining"] < 12 << 20, "most pages are copied"
    )
    source.set_copy_rate(64 << 10)
    marker = os.urandom(8).hex()
    start_sender = lambda: testbed.start_process(
        ["ip", "netns", "exec", "client", sys.executable, "-c", SENDER, GUEST_ADDRESS, marker],
        stdout=subprocess.PIPE,
    )
    if not arguments.control:
        source.execute_command("stop")
    sender = start_sender()
    sender.stdout.readline()
    time.sleep(0.02)
    require(source.execute_command("query-migrate")["status"] == "active", "the copy has ended too early")
    if arguments.control:
        source.execute_command("stop")
    else:
        resume_and_pause(source)
    sender.kill()
    source.set_copy_rate(1 << 30)
    wait_or_raise(
        lambda: (source.get_run_state(), target.get_run_state()) == ("postmigrate", "paused"), "the copy has ended"
    )
    source_memory, target_memory = read_memory(source), read_memory(target)
    written_count, copied_count = source_memory.count(marker.encode()), target_memory.count(marker.encode())
    require(written_count > 0 or not arguments.control, "no datagram reached the guest's memory")
    pages = (slice(start, start + PAGE_BYTES) for start in range(0, MEMORY_BYTES, PAGE_BYTES))
    page_count = sum(source_memory[page] != target_memory[page] for page in pages)
    return (
        page_count > 0,
        f"{page_count} pages differ; the target has {copied_count} of the {written_count} datagrams in the source's memory",
    )


run_testbed_case(check_case)
