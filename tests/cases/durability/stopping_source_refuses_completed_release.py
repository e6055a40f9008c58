"""An agent that is stopping answers a repeated release with a definite refusal, while the target forwards.

Trigger: the store is down, the VM is released, and the source's agent gets SIGTERM. The release is repeated before it exits.
Expected (docs/hypervisor.md): exit code 0, 6 (unknown) or 7 (no answer).
Got: 409 "is not active on this host" and exit code 4, which says that nothing changed.
`--control` sends no SIGTERM.
"""

import signal

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

REFUSED_EXIT_CODE = 4


def check_promise():
    with Cluster(store_count=1, relay_count=0, host_count=2, witness_count=3, settle_seconds=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        epoch = cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})["epoch"]
        release = [
            "local",
            "release",
            "web",
            "--epoch",
            epoch,
            "--data-directory",
            cluster.get_data_directory("host-0"),
        ]
        cluster.stop_nodes(*cluster.stores)
        cluster.run_command(*release)
        require(wait_until(lambda: cluster.is_forwarded("host-1", "web", 1000), 5) is not None, "host-1 drops")
        if not IS_CONTROL:
            cluster.signal_nodes(signal.SIGTERM, "host-0")
        results = [cluster.run_command(*release, check=False) for _ in range(20)]
        require(cluster.is_forwarded("host-1", "web", 1000), "host-1 has stopped forwarding")
        refusals = [result.stderr.strip() for result in results if result.returncode == REFUSED_EXIT_CODE]
        exit_codes = [result.returncode for result in results]
        return bool(refusals), f"host-1 forwards; the repeats exit with {exit_codes}: {refusals[:1]}"


run_case(check_promise)
