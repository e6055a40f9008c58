"""A target that lacks one rule change keeps the guest paused for the whole `--timeout-ms`, and the command exits with 6.

Trigger: during the copy, the target's agent is cut off from the relays and the store nodes, and the VM's policy is edited
just before the copy ends. The source refuses the release, so its gate stays open.
Expected (docs/hypervisor.md, docs/cli.md): a prompt rollback, and an exit code that does not say that the migration may yet complete.
Got: the guest is paused for 30 s. The migration is then aborted, and the command exits with 6 and says "repeat the cutover".
`--control` makes the edit more than one lease before the end of the copy.
"""

import time

from driver.errors import require
from driver.namespaces import run_shell
from driver.rules import build_rule
from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise

MAX_PAUSE_SECONDS = 15


def cut_off_relays(cluster, host):
    address = cluster.nodes[host]["machine"]
    servers = ",".join(node["machine"] for node in cluster.nodes.values() if node["role"] in ("store", "relay"))
    run_shell(f"""nft add table ip faults
        nft 'add chain ip faults input {{ type filter hook input priority 0; }}'
        nft 'add rule ip faults input ip saddr {address} ip daddr {{ {servers} }} meta l4proto tcp drop'
        nft 'add rule ip faults input ip daddr {address} ip saddr {{ {servers} }} meta l4proto tcp drop'""")


def check_case(testbed, arguments):
    testbed.create_vm("web", "host-0")
    source = testbed.start_linux_guest(testbed.attach_tap_port("host-0", "web"))
    target = testbed.start_linux_guest(testbed.attach_tap_port("host-1", "web"), is_incoming=True)
    source.set_copy_rate(1 << 20)
    client = testbed.start_client(*testbed.get_migration_arguments("web", "host-0", "host-1", source, target))
    source.wait_for_copy_start()
    cut_off_relays(testbed.cluster, "host-1")
    patch = {"add": [build_rule("added", 99, "allow-stateless", protocol="tcp")]}
    status, reply = testbed.cluster.send_request("PATCH", "/v1/policies/acme.web?wait=false", patch)
    require(status == 202, f"the edit returned {status}: {reply}")
    time.sleep(8 if arguments.control else 0.2)
    source.set_copy_rate(1 << 30)
    wait_or_raise(lambda: source.get_run_state() != "running", "the copy has ended")
    paused_at = time.monotonic()
    wait_or_raise(lambda: source.get_run_state() == "running", "the source runs again", 90)
    pause_seconds = time.monotonic() - paused_at
    exit_code, _ = testbed.finish_client(client)
    decision = testbed.get_vm("web")["current_migration"]["decision"]
    has_bug = pause_seconds > MAX_PAUSE_SECONDS or (exit_code == 6 and decision == "abort")
    return has_bug, (
        f"the guest was paused for {pause_seconds:.1f} s; exit code {exit_code}; the migration's decision is {decision}"
    )


run_testbed_case(check_case)
