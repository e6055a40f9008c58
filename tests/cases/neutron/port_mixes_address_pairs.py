"""A port can send from a combination of address and MAC address that none of its address pairs lists.

Trigger: a port has an allowed address pair with a MAC address of its own, and sends its fixed address from that MAC address.
Expected: the frame is dropped, because Neutron allows only the listed pairs.
Got: it is forwarded, because a NIC's addresses and MAC addresses are checked independently.
With --control, the frame has a MAC address that the port lacks.
"""

from driver.case import IS_CONTROL
from driver.errors import require
from driver.frames import EGRESS
from driver.neutron import OUTSIDE_ADDRESS, list_addresses, run_neutron_case

PAIR = {"ip_address": "10.1.0.250", "mac_address": "00:00:5e:00:01:33"}


def check_pairs(stack):
    user = stack.create_user()
    port = user.create_port(user.create_network(), user.create_group(), allowed_address_pairs=[PAIR])

    def probe_egress(mac, address):
        return stack.probe_port(port | {"mac_address": mac}, address, OUTSIDE_ADDRESS, 443, EGRESS)

    require(probe_egress(PAIR["mac_address"], PAIR["ip_address"]) == "forwarded", "the listed pair is dropped")
    mac, address = "00:00:5e:00:01:34" if IS_CONTROL else PAIR["mac_address"], list_addresses(port)[0]
    verdict = probe_egress(mac, address)
    return verdict == "forwarded", f"a frame from {address} and {mac} is {verdict}"


if __name__ == "__main__":
    run_neutron_case(check_pairs)
