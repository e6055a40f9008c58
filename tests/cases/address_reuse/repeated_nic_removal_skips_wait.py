"""A repeated `vm update --remove-nics` says that the NIC does not exist, while the VM's host has not applied the removal.

Trigger: the host is cut off, so the first command exits with 6. It is repeated, as docs/tutorial.md says for that code.
Expected (journal/bugs/bug-113-cli-skips-change-pending.md): the repeat waits until the removal is enforced.
Got: exit code 1 at once, "the VM has no such additional NIC", while the host forwards under the version that has the NIC.
--control: the host is not cut off.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.probes import FORWARDED
from driver.rules import build_rule


def check_repeat():
    with Cluster(relay_count=0, host_count=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("ssh", 22)])
        cluster.run_client(
            "vm", "update", "web", "--nic", "eth1", "--mac", "02:00:00:00:00:09", "--addresses", "10.1.0.1"
        )
        version_with_nic = cluster.call_api("GET", "/v1/vms/web")["version"]
        if not IS_CONTROL:
            cluster.isolate_nodes("host-0")
        command = ("vm", "update", "web", "--remove-nics", "eth1")
        first = cluster.run_client(*command, "--timeout-ms", 500, check=False)
        require(first.returncode == (0 if IS_CONTROL else 6), f"the first command exits with {first.returncode}")
        repeat = cluster.run_client(*command, check=False)
        verdict, _, version = cluster.send_probe("host-0", "web", 22)
        is_stale = verdict == FORWARDED and version == version_with_nic
        summary = (
            f"the repeat exits with {repeat.returncode} ({repeat.stderr.strip()}); the host uses the NIC: {is_stale}"
        )
        return is_stale and repeat.returncode != 6, summary


run_case(check_repeat)
