#!/usr/bin/env python3
"""After a QoS tool deletes the ingress qdisc of a container's veth, a repeated `port plug` does not restore the filters.

Trigger: a container's veth is plugged. A QoS script clears the interface with `tc qdisc delete dev NAME parent ffff:`, which also
matches the port's `clsact` qdisc. The operator repeats `port plug`.
Expected (docs/hypervisor.md, Ports and Filters): the port disconnects its interfaces from the host's stack, and a repeat completes a port.
A refusal, a warning or another state than `open` also counts.
Got: the command succeeds, the state is `open`, and the host's stack receives what the container sends without a rule.
--control: the script deletes only the root qdisc.
"""

from driver.addresses import GUEST_ADDRESS, GUEST_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.namespaces import create_namespace, run_shell
from driver.plugged_guests import HOST, HOST_ADDRESS, count_datagrams_at_host, get_port_state, plug_port, try_plug_port
from driver.rules import ECHO_RULE


def check_case():
    with DevCluster(host_count=1, relay_count=1) as cluster:
        run_shell(f"ip address add {HOST_ADDRESS}/24 dev br0")
        create_namespace("guest", "veth0", GUEST_MAC, [f"{GUEST_ADDRESS}/24"])
        cluster.create_vm("guest", HOST, [ECHO_RULE], mac=GUEST_MAC, addresses=[GUEST_ADDRESS])
        plug_port(cluster, "guest", "veth0")
        require(not count_datagrams_at_host("guest", "veth0"), "the host's stack is reachable at the start")
        run_shell(f"tc qdisc delete dev veth0 {'root' if IS_CONTROL else 'parent ffff:'} || true")
        if not try_plug_port(cluster, "guest", "veth0") or get_port_state(cluster, "guest") != "open":
            return False, "the missing filter is reported"
        datagram_count = count_datagrams_at_host("guest", "veth0")
        return datagram_count > 0, f"the host's stack received {datagram_count} of 10 datagrams without a rule"


run_case(check_case, has_bridge=True)
