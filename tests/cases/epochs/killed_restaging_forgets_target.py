"""An evacuation that is killed while it restages a recovered migration loses the record of that migration's target.

Trigger: the migration of `web` to host-1 is undecided after a restart of its source's agent. `host evacuate --hook`
aborts it in order to stage it again, and is killed in between. A short pause of that agent holds it there.
Expected (docs/cli.md): the repeat continues towards host-1, where an earlier hook may have moved the VM.
Got: the repeat sees no undecided migration, and tells the hook to move the VM to host-2.
The control does not kill the command.
"""

import os
import signal

from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise


def check_case(testbed, arguments):
    cluster = testbed.cluster
    testbed.create_vm("web", "host-0")
    testbed.create_vm("other", "host-1")
    cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})
    testbed.stop_agent("host-0", signal.SIGTERM)
    testbed.start_agent("host-0")
    wait_or_raise(lambda: testbed.get_vm("web")["recovered_migration_epoch"], "the source is recovered")
    wait_or_raise(lambda: testbed.is_gate_open("host-0", "web"), "the gate is open on host-0")
    wait_or_raise(lambda: cluster.call_api("GET", "/v1/hosts/host-0")["state"] == "live", "host-0 is live")
    target_file = testbed.directory / "hook-targets"
    target_file.touch()
    command = ("host", "evacuate", "host-0", "--hook", testbed.write_program("hook", f'echo "$2" >> {target_file}'))
    process_id = testbed.run_local_command("host-0", "local", "status")["process_id"]
    os.kill(process_id, signal.SIGSTOP)
    client = testbed.start_client(*command)
    wait_or_raise(lambda: not testbed.get_vm("web")["recovered_migration_epoch"], "the migration is aborted")
    if not arguments.control:
        client.kill()
    os.kill(process_id, signal.SIGCONT)
    client.wait()
    testbed.run_client(*command)
    targets = target_file.read_text().split()
    return targets != ["host-1"], f"the hook's targets were {targets}"


run_testbed_case(check_case, needs_qemu=False, host_count=3)
