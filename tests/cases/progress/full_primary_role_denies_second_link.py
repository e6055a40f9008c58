#!/usr/bin/env python3
"""A host whose best relay is full of primaries keeps one link for good, although that relay has no secondary.

Trigger: four hosts share a zone with relay-0 (--max-hosts 3), and relay-1 is in another zone. The store nodes are unlisted
(--max-hosts 1), as in a fleet of over 4,500 hosts. The fourth host asks relay-0 only for the primary role. relay-1 then hangs.
Expected (ea059deb; docs/architecture.md, "No change waits for an agent to notice a failed relay"): the host has a second link.
Got: it has one link, and its change is not enforced for as long as relay-1 hangs (504).
--control: relay-0 has --max-hosts 4.
"""

import signal
import time

from driver.addresses import LINK_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, build_rule

SETTLE_SECONDS, DELAY_LIMIT_SECONDS = 20, 0.5


class ZonedCluster(Cluster):
    def __init__(self, local_capacity):
        super().__init__(
            relay_count=2, host_count=4, witness_count=3, settle_seconds=6, node_flags={"store": ["--max-hosts", "1"]}
        )
        self.node_flags |= {
            "relay-0": ["--zone", "local", "--max-hosts", str(local_capacity)],
            "relay-1": ["--zone", "remote"],
        }
        self.node_flags |= {host: ["--zone", "local"] for host in self.hosts}

    def build_command(self, node):
        command = super().build_command(node)
        # relay-0 as the only seed would let a host subscribe there before it has a directory.
        if node in self.hosts:
            command[command.index("--relays") + 1] = f"{get_address('relay-1')}:{LINK_PORT}"
        return command


def hang_remote_relay():
    with ZonedCluster(4 if IS_CONTROL else 3) as cluster:
        for host in cluster.hosts:
            cluster.create_vm(f"vm-{host}", host, [ALLOW_RULE])
        time.sleep(SETTLE_SECONDS)
        # The least of three samples excludes an attempt that is about to be refused.
        sample_links = lambda host: min((cluster.list_linked_nodes(host) for _ in range(3)), key=len)
        links = {host: sample_links(host) for host in cluster.hosts}
        print(links)
        host = min(links, key=lambda host: len(links[host]))
        cluster.signal_nodes(signal.SIGSTOP, "relay-1")
        time.sleep(0.2)
        body = {"add": [build_rule("second", 1001)]}
        path = f"/v1/policies/acme.vm-{host}?timeout_ms=15000"
        status, reply, seconds = cluster.send_timed_request("PATCH", path, body)
        if status not in (200, 504):
            raise RuntimeError(f"the change returned {status}: {reply}")
        has_bug = len(links[host]) < 2 and seconds > DELAY_LIMIT_SECONDS
        return has_bug, f"{host} had links to {links[host]}, and its change returned {status} after {seconds:.2f} s"


run_case(hang_remote_relay)
