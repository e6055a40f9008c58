"""One project's port makes the creation of a SLAAC subnet stop halfway, with 400.

Trigger: a member of a project has a port with 256 fixed IP addresses on a shared network. The network's owner adds a SLAAC subnet.
Expected: input that gets 400 changes nothing (docs/openstack.md, Differences).
Got: 400, but the subnet is stored, and the ports that Neutron visits after that port, of any project, have no address in it.
With --control, the port has 255 addresses.
"""

from driver.case import IS_CONTROL
from driver.neutron import list_addresses, run_neutron_case


def check_subnet(stack):
    admin, user, other_user = stack.admin, stack.create_user(), stack.create_user()
    network_id = admin.create_resource("network", shared=True)["id"]
    subnet = admin.create_resource("subnet", network_id=network_id, cidr="10.4.0.0/22", ip_version=4)
    ports = [other_user.create_resource("port", network_id=network_id) for _ in range(6)]
    fixed_ips = [{"subnet_id": subnet["id"]}] * (255 if IS_CONTROL else 256)
    user.create_resource("port", network_id=network_id, fixed_ips=fixed_ips)
    fields = {"cidr": "2001:db8::/64", "ip_version": 6, "ipv6_address_mode": "slaac", "ipv6_ra_mode": "slaac"}
    status, _ = admin.send_request("POST", "subnets", {"subnet": {"network_id": network_id, **fields}})
    is_stored = bool(admin.call_api("GET", f"subnets?network_id={network_id}&ip_version=6"))
    port_count = sum(len(list_addresses(other_user.read_port(port))) == 2 for port in ports)
    summary = (
        f"the creation returned {status}; the subnet is {'stored' if is_stored else 'absent'}; "
        f"{port_count} of the other project's {len(ports)} ports have an address in it"
    )
    return status == 400 and is_stored, summary


if __name__ == "__main__":
    run_neutron_case(check_subnet)
