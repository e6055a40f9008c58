"""A TAP port loses a guest's first datagram with UDP fragmentation offload if it is queued behind another frame.

Trigger: the guest writes a small datagram and three with the offload before the agent reads any.
Expected (docs/packets.md): the peer receives all four.
Got: the read of the batch discards the first with the offload, which is counted in `receive_errors`. Later ones pass.
--control: the small datagram is the last.
"""

import os

from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.tap_guest import GSO_NONE, GSO_UDP, TapGuest


def check_case():
    with DevCluster(host_count=1) as cluster:
        guest = TapGuest(cluster)
        datagrams = [(b"small", GSO_NONE)] + [(os.urandom(4000), GSO_UDP) for _ in range(3)]
        with guest.pause_agent():
            for payload, gso_type in datagrams[::-1] if IS_CONTROL else datagrams:
                guest.send_datagram(payload, gso_type)
        count = len(guest.receive_datagrams(len(datagrams)))
        error_count = cluster.run_local_command("host-0", "port", "list")[0]["receive_errors"]
        return count < len(datagrams), f"{count} of {len(datagrams)} datagrams arrived; receive_errors: {error_count}"


run_case(check_case, has_bridge=True)
