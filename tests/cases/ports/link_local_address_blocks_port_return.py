#!/usr/bin/env python3
"""An IPv4 link-local address that a DHCP client gives to an uplink keeps the port from returning after a restart.

Trigger: the host runs dhcpcd, which manages every new Ethernet interface. The usual `denyinterfaces veth*` does not match a plugged
uplink's name. Without a lease, dhcpcd gives it an address in 169.254.0.0/16 with scope `global`. The case adds the address that
dhcpcd 9.4.1 added. The port works until the agent is stopped and started.
Expected (docs/hypervisor.md, Ports and Restarts): a restarted agent attaches its ports again.
Got: the guest has no traffic until the address is removed.
--crash: the agent is killed with SIGKILL.
--control: the uplink gets no address.
"""

import signal
import sys

from driver.addresses import PEER_ADDRESS, PEER_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.namespaces import create_peer, run_shell
from driver.plugged_guests import HOST, create_plugged_guest, get_port
from driver.sockets import is_guest_reachable


def check_case():
    with DevCluster(host_count=1, relay_count=1) as cluster:
        create_peer("client", PEER_MAC, [f"{PEER_ADDRESS}/24"])
        uplink = create_plugged_guest(cluster, "guest", "tap0")["uplink"]
        if not IS_CONTROL:
            run_shell(f"ip address add 169.254.42.64/16 broadcast + scope global noprefixroute dev {uplink}")
        require(is_guest_reachable(), "the guest does not answer before the restart")
        cluster.restart_agent(HOST, signal.SIGKILL if "--crash" in sys.argv else signal.SIGTERM)
        cluster.wait_for_gate(HOST, "guest")
        if is_guest_reachable(12):
            return False, "the port has returned"
        return True, f"the guest is unreachable 12 s after the restart: {get_port(cluster, 'guest')['disconnections']}"


run_case(check_case, has_bridge=True)
