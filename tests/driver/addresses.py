"""The addresses of the nodes of a `Cluster`, and of the machines whose packets they filter."""

LINK_PORT, CLIENT_PORT, METRICS_PORT = 7400, 7443, 9740
SUBNETS = {"store": 1, "relay": 2, "host": 3, "witness": 4}
DRIVER_ADDRESS = "127.9.0.1"

VM_ADDRESS = "10.0.0.5"
# The two ends of a probe frame.
VM_MAC, REMOTE_MAC = "02:00:00:00:00:01", "02:00:00:00:00:02"
REMOTE_ADDRESS, EXTERNAL_ADDRESS = "203.0.113.9", "198.18.0.1"
# The guest behind a real port, and unfiltered machines on br0.
GUEST_MAC, GUEST_ADDRESS = "52:54:00:00:00:05", VM_ADDRESS
PEER_MAC, PEER_ADDRESS = "52:54:00:00:00:09", "10.0.0.9"
CLIENT_ADDRESS = "10.0.0.1"


def get_role(node):
    return node.rsplit("-", 1)[0]


def get_index(node):
    return int(node.rsplit("-", 1)[1])


def list_node_ids(role, count):
    return [f"{role}-{index}" for index in range(count)]


def get_address(node):
    return f"127.{SUBNETS[get_role(node)]}.0.{get_index(node) + 1}"


def format_link_addresses(nodes):
    return ",".join(f"{get_address(node)}:{LINK_PORT}" for node in nodes)


def format_members(nodes):
    """Returns ID=ADDRESS for each voter or witness."""
    return [f"{node}={get_address(node)}:{LINK_PORT}" for node in nodes]
