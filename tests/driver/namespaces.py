"""Private namespaces, and machines on the bridge br0. Needs `unshare` and iproute2."""

import ctypes
import os
import socket
import subprocess
import sys

from driver.errors import require

CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)
ISOLATION_VARIABLE = "EPOCHWALL_CASE_IS_ISOLATED"


def is_isolated():
    return ISOLATION_VARIABLE in os.environ


def enter_namespaces():
    """Executes the script again in private namespaces, so that no packet or process escapes it.

    With --same-pid-namespace, only `Cluster.__exit__` ends the nodes.
    """
    if not is_isolated():
        flags = ["--net", "--mount"]
        flags += [] if "--same-pid-namespace" in sys.argv else ["--pid", "--fork", "--kill-child", "--mount-proc"]
        flags += ["--map-root-user"] if os.geteuid() else []
        command = ["unshare", *flags, sys.executable, "-B", *sys.argv]
        os.execvpe("unshare", command, {**os.environ, ISOLATION_VARIABLE: "1"})
    run_shell("ip link set lo up; mount -t tmpfs tmpfs /dev/shm")


def reap_orphans():
    """Returns in a child process. This one stays PID 1, so that an exited agent does not remain a zombie."""
    if child_pid := os.fork():
        while True:
            pid, status = os.wait()
            if pid == child_pid:
                os._exit(os.waitstatus_to_exitcode(status) & 0xFF)


def create_bridge():
    """Creates br0, and a private /run for the names of network namespaces. Needs root."""
    require(is_isolated(), "create_bridge was called before enter_namespaces")
    run_shell("""mount -t tmpfs none /run; ip link add br0 up type bridge mcast_snooping 0
                 sysctl -qe net.bridge.bridge-nf-call-iptables=0 net.bridge.bridge-nf-call-ip6tables=0""")


def run_shell(script, namespace=None):
    prefix = ["ip", "netns", "exec", namespace] if namespace else []
    return subprocess.run([*prefix, "sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True).stdout


def create_namespace(name, host_interface, mac, addresses):
    """Creates the namespace `name`, whose eth0 is the veth peer of `host_interface`."""
    run_shell(f"""ip netns add {name}; ip -n {name} link set lo up
                  ip link add {host_interface} up type veth peer name eth0 address {mac} netns {name}
                  ip -n {name} link set eth0 up""")
    for address in addresses:
        run_shell(f"ip -n {name} address add {address} dev eth0" + (" nodad" if ":" in address else ""))


def create_peer(name, mac, addresses):
    """Creates an unfiltered machine on br0."""
    create_namespace(name, f"{name}-br", mac, addresses)
    run_shell(f"ip link set {name}-br master br0")


def create_uplink(name, peer=None):
    """Creates the veth `name`, whose peer is in br0."""
    peer = peer or f"{name}-br"
    run_shell(f"ip link add {name} up type veth peer name {peer}; ip link set {peer} up master br0")


def create_socket(namespace, kind=socket.SOCK_STREAM, family=socket.AF_INET, timeout_s=2):
    with open("/proc/thread-self/ns/net") as original, open(f"/run/netns/{namespace}") as target:
        if LIBC.setns(target.fileno(), CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), f"setns({namespace}) failed")
        try:
            created = socket.socket(family, kind)
        finally:
            LIBC.setns(original.fileno(), CLONE_NEWNET)
    created.settimeout(timeout_s)
    return created
