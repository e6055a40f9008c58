"""A TAP port loses datagrams with UDP fragmentation offload that are queued between other frames.

Trigger: after one such datagram, a burst of them for IPv4 and IPv6, between small and segmented ones. Then a takeover,
and the same again.
Expected (docs/packets.md): the peer receives every datagram, in order.
Got: only those without the offload.
--control: the bursts have no datagram with the offload.
"""

import os
import socket

from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.tap_guest import GSO_UDP, GSO_UDP_SEGMENTS, TapGuest

OFFLOADED_DATAGRAMS = [
    (1473, socket.AF_INET, False),
    (65_507, socket.AF_INET, False),
    (4001, socket.AF_INET6, False),
    (4000, socket.AF_INET6, True),
]


def is_burst_delivered(guest):
    expected = []
    with guest.pause_agent():
        for length, family, has_options in OFFLOADED_DATAGRAMS:
            if not IS_CONTROL:
                expected.append(os.urandom(length))
                guest.send_datagram(expected[-1], GSO_UDP, family, has_options)
            expected += [os.urandom(100), os.urandom(1400), os.urandom(600)]
            guest.send_datagram(expected[-3], family=family)
            guest.send_datagram(expected[-2] + expected[-1], GSO_UDP_SEGMENTS, family)
    received = guest.receive_datagrams(len(expected))
    print("received lengths:", [len(payload) for payload in received])
    return received == expected


def check_case():
    with DevCluster(host_count=1) as cluster:
        guest = TapGuest(cluster)
        results = [is_burst_delivered(guest)]
        cluster.run_local_command("host-0", "local", "restart")
        results.append(is_burst_delivered(guest))
        return not all(results), f"the bursts before and after a takeover arrive whole and in order: {results}"


run_case(check_case, has_bridge=True)
