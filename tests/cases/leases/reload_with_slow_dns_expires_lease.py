#!/usr/bin/env python3
"""A takeover does not pass on the witnesses' resolved addresses, so a reload while DNS is slow stops every VM of the host.

Trigger: the store nodes and witnesses advertise names, as in docs/operations.md. The first of two name servers stops answering, so
each lookup takes the resolver's default timeout of 5 s. The agent is then reloaded, as by an upgrade of the package.
--outage: neither name server answers.
Expected (P6: a takeover drops no permitted traffic; docs/leases.md, Renewal: agents "keep the last address while DNS fails"): no drop.
A reload that fails and leaves the old agent running is correct too.
Got: the reload succeeds, and the successor sends no renewal until a lookup returns. With --outage, the host stays closed until DNS returns.
--control: the same DNS fault without the reload.
"""

import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.named_cluster import NAME_SERVERS, NamedCluster, start_name_servers
from driver.namespaces import reap_orphans
from driver.rules import ALLOW_RULE

MEASUREMENT_SECONDS = 15


def check_traffic():
    reap_orphans()
    failed_servers = start_name_servers()
    with NamedCluster(host_count=1, relay_count=2, witness_count=3) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        failed_servers.update(NAME_SERVERS if "--outage" in sys.argv else NAME_SERVERS[:1])
        outcome = "without a reload"
        if not IS_CONTROL:
            cluster.wait_for_renewal("host-0")
            time.sleep(1)
            directory = cluster.get_data_directory("host-0")
            result = cluster.run_command("local", "restart", "--data-directory", directory, check=False)
            outcome = f"after a reload with exit code {result.returncode}"
        dropped_seconds = cluster.measure_drops("host-0", "vm", MEASUREMENT_SECONDS)
        return (
            dropped_seconds > 0,
            f"{outcome}, host-0 dropped packets for {dropped_seconds:.1f} s of {MEASUREMENT_SECONDS} s",
        )


run_case(check_traffic)
