"""Neutron changes the addresses of ports for a SLAAC subnet without a port event, and the driver misses that.

Trigger: a project deletes an IPv6 subnet with `ipv6_address_mode` `slaac`, which removes its address from every port.
With --create, it adds such a subnet to a network that has ports, which gives each port an address.
Expected: an address that Neutron no longer shows is no longer allowed, and any other change succeeds only once it is
enforced (docs/openstack.md, Guarantees).
Got: after the 204, the port still sends from the removed address, and its group's rule still admits that address. After
the 201, the new address is dropped as `spoofed_address`. Both last until the next comparison, up to 600 s.
With --control, the deleted subnet has no SLAAC, so a port update removes its address first; or the subnet predates the port.
"""

import sys

from driver.case import IS_CONTROL
from driver.errors import require
from driver.frames import EGRESS
from driver.neutron import WORKER_TIMEOUT_S, list_addresses, run_neutron_case
from driver.waiting import poll_condition

REMOTE_ADDRESS = "2001:db8:ffff::1"
SUBNET_PREFIX = "2001:db8:1:"


def create_subnet(user, network, has_slaac=True):
    modes = {"ipv6_address_mode": "slaac", "ipv6_ra_mode": "slaac"} if has_slaac else {}
    return user.create_resource("subnet", network_id=network["id"], cidr=f"{SUBNET_PREFIX}:/64", ip_version=6, **modes)


def find_subnet_address(port):
    return next((address for address in list_addresses(port) if address.startswith(SUBNET_PREFIX)), None)


def describe_repair(is_repaired):
    is_fast = poll_condition(is_repaired, WORKER_TIMEOUT_S)
    return "the worker repaired it later" if is_fast else f"unchanged {WORKER_TIMEOUT_S} s later"


def check_deletion(stack):
    user = stack.create_user()
    client_network, server_network = user.create_network(), user.create_resource("network")
    subnet = create_subnet(user, client_network, has_slaac=not IS_CONTROL)
    user.create_resource("subnet", network_id=server_network["id"], cidr="2001:db8:2::/64", ip_version=6)
    client_group, server_group = user.create_group(), user.create_group()
    user.create_rule(server_group, 5432, ethertype="IPv6", remote_group_id=client_group["id"])
    client, server = user.create_port(client_network, client_group), user.create_port(server_network, server_group)
    address = find_subnet_address(client)

    def list_allowed_uses():
        verdicts = {
            "the port sends from it": stack.probe_port(client, address, REMOTE_ADDRESS, 443, EGRESS),
            "another port's remote-group rule admits it": stack.probe_ingress(server, 5432, address),
        }
        return [use for use, verdict in verdicts.items() if verdict == "forwarded"]

    require(len(list_allowed_uses()) == 2, f"{address} is not allowed before the deletion")
    if IS_CONTROL:
        fixed_ips = [fixed_ip for fixed_ip in client["fixed_ips"] if fixed_ip["subnet_id"] != subnet["id"]]
        user.call_api("PUT", f"ports/{client['id']}", {"port": {"fixed_ips": fixed_ips}})
    status, _ = user.send_request("DELETE", f"subnets/{subnet['id']}")
    if find_subnet_address(user.read_port(client)) is not None:
        return False, f"the deletion returned {status}, and the port keeps its address"
    if not (uses := list_allowed_uses()):
        return []
    repair = describe_repair(lambda: not list_allowed_uses())
    return [f"DELETE returned {status}, and Neutron no longer shows {address}, but {' and '.join(uses)}; {repair}"]


def check_creation(stack):
    user = stack.create_user()
    network, group = user.create_network(), user.create_group()
    if IS_CONTROL:
        create_subnet(user, network)
    port = user.create_port(network, group)
    if not IS_CONTROL:
        create_subnet(user, network)
    address = find_subnet_address(user.read_port(port))
    require(address is not None, "Neutron has given the port no SLAAC address")

    def probe_egress():
        return stack.probe_port(port, address, REMOTE_ADDRESS, 443, EGRESS)

    if (verdict := probe_egress()) == "forwarded":
        return []
    repair = describe_repair(lambda: probe_egress() == "forwarded")
    return [f"POST returned 201, and Neutron shows {address} on the port, but its egress is {verdict}; {repair}"]


if __name__ == "__main__":
    run_neutron_case(check_creation if "--create" in sys.argv else check_deletion)
