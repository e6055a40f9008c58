"""Repeating `vm migrate` resumes a stale copy on a shared disk once the VM has been placed cold on the migration's target.

Trigger: the source host is cut off as the copy ends, so the target's confirmation is lost. As docs/hypervisor.md
describes, the source resumes by itself and writes to the disk, and the target stays paused. The command fails. The
source host then dies, the operator runs `host evacuate host-0 --cold`, and the interrupted command is run again. The
control leaves out the evacuation.
Expected (docs/hypervisor.md: "Where the driver cannot tell which copy is current, both stay paused"): the target, whose
memory is older than the disk, never runs.
Got: the repeat takes the cold placement for the cutover, resumes the stale copy and exits with 0. The guest overwrites
the newer data: the counter on the disk goes back.
"""

import time

from driver.errors import require
from driver.processes import replace_option
from driver.proxies import start_tcp_proxy, start_unix_proxy
from driver.qemu import read_disk_counter, wait_for_disk_write
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    disk = testbed.create_counter_disk()
    source, target = testbed.start_counter_guest(disk), testbed.start_counter_guest(disk, is_incoming=True)
    # The target listens, as with `-incoming URI`, behind the proxy that stands for the source host's link.
    target.execute_command("migrate-incoming", {"uri": "tcp:127.0.0.1:13999"})
    stream_proxy, stream_port = start_tcp_proxy(13999)
    stream_proxy.replies_pass.clear()
    qmp_proxy, qmp_path = start_unix_proxy(source.driver_socket)
    migration = testbed.get_migration_arguments("web", "host-0", "host-1", source, target)
    migration = replace_option(migration, "--migration-uri", f"tcp:127.0.0.1:{stream_port}")
    migration = replace_option(migration, "--source-qmp", qmp_path)
    command = testbed.start_client(*migration)
    wait_or_raise(lambda: target.get_run_state() == "paused", "the target has loaded the VM")
    copied_counter = read_disk_counter(disk)
    qmp_proxy.cut_connections()
    stream_proxy.cut_connections()
    require(testbed.finish_client(command)[0] != 0, "the interrupted command succeeded")
    wait_for_disk_write(disk)
    time.sleep(3)
    source.process.kill()
    source.process.wait()
    newest_counter = read_disk_counter(disk)
    testbed.stop_agent("host-0")
    hosts = lambda: testbed.cluster.call_api("GET", "/v1/hosts")["items"]
    wait_or_raise(lambda: any(host["state"] != "live" for host in hosts()), "host-0 is no longer live", 60)
    if not arguments.control:
        testbed.run_client("host", "evacuate", "host-0", "--cold")
    exit_code, _ = testbed.run_client(*migration, "--run-state", "running")
    time.sleep(0.5)
    state = target.get_run_state()
    result = (
        f"the copy has counter {copied_counter}, and the source went on to {newest_counter}; the repeat exited with {exit_code}, "
        f"the target is {state}, and the disk now has {read_disk_counter(disk)}"
    )
    return state == "running" or target.has_disk_mismatch(), result


run_testbed_case(check_case)
