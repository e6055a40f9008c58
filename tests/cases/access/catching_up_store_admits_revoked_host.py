#!/usr/bin/env python3
"""A store node that is catching up admits revoked hosts, which then forward again without limit.

Trigger: a follower is down while one certificate is revoked, large policies are written, and the certificates of six
hosts are revoked. Those hosts stop forwarding. The follower is then started again, and catches up at 3 MB/s.
Expected: the revoked hosts stay closed: "Each node that receives it closes that certificate's links and refuses its
handshakes", and "a revoked host stops forwarding after about one lease" (docs/security.md).
Got: the follower's relay has the whole list from the leader, but the node replaces it with the shorter list of the entry
that it has reached. Revoked hosts connect, meet their floors, and renew their leases from then on.
--control leaves out the first revocation.
"""

import random
import re
import signal
import subprocess
import time

from driver.addresses import get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT, build_rule
from driver.waiting import wait_until

HOST_COUNT, POLICY_WRITE_COUNT, RULE_COUNT = 7, 20, 50000


def build_rules(seed):
    generator = random.Random(seed)
    return [
        {
            **build_rule(f"rule-{index}", generator.randrange(2000, 60000)),
            "source": f"10.{index >> 8}.{index & 255}.0/24",
        }
        for index in range(RULE_COUNT)
    ]


def revoke_certificate(cluster, host):
    cluster.run_client("cluster", "revoke-certificate", re.search(r'serial="(\w+)"', cluster.read_log(host)).group(1))


def limit_bandwidth(source, destination):
    """Drops the large packets from `source` to `destination` that exceed 3 MB/s."""
    rule = f"ip saddr {get_address(source)} ip daddr {get_address(destination)} meta length > 2000 limit rate over 3 mbytes/second drop;"
    script = f"table ip bandwidth {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def restart_follower_after_revocations():
    with Cluster(relay_count=2, host_count=HOST_COUNT, witness_count=3, settle_seconds=6) as cluster:
        first_host, *revoked_hosts = cluster.hosts
        for host in revoked_hosts:
            cluster.create_vm(f"vm-{host}", host, [ALLOW_RULE])
        leader = cluster.get_status()["leader"]
        follower = next(store for store in cluster.stores if store != leader)
        cluster.stop_nodes(follower, signal_number=signal.SIGTERM)
        if not IS_CONTROL:
            revoke_certificate(cluster, first_host)
        rule_lists = [build_rules(seed) for seed in range(2)]
        for index in range(POLICY_WRITE_COUNT):
            cluster.call_api("PUT", "/v1/policies/large", {"rules": rule_lists[index % 2]}, store=leader)
        for host in revoked_hosts:
            revoke_certificate(cluster, host)
        list_forwarding_hosts = lambda: [
            host for host in revoked_hosts if cluster.is_forwarded(host, f"vm-{host}", ALLOWED_PORT)
        ]
        if wait_until(lambda: not list_forwarding_hosts(), 25) is None:
            raise RuntimeError(f"{list_forwarding_hosts()} still forward 25 s after their revocation")
        limit_bandwidth(leader, follower)
        cluster.start_nodes(follower)
        time.sleep(25)
        forwarding_hosts = list_forwarding_hosts()
        return bool(
            forwarding_hosts
        ), f"revoked hosts that forward 25 s after the restart of {follower}: {forwarding_hosts}"


run_case(restart_follower_after_revocations)
