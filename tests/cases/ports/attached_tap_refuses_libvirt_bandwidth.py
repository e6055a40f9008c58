"""A libvirt domain with `<bandwidth><outbound>` does not start on an attached TAP.

Trigger: after `port attach`, the commands with which libvirt 9.0 replaces the TAP's ingress qdisc.
Expected: they succeed, as on a TAP without a port.
Got: Linux refuses an `ingress` qdisc beside the port's `clsact`, and libvirt then fails the domain's start.
--control: the commands name a TAP without a port.
"""

import subprocess

from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.namespaces import run_shell
from driver.tap_guest import TapGuest


def check_case():
    with DevCluster(host_count=1) as cluster:
        TapGuest(cluster)
        run_shell("ip tuntap add tap1 mode tap")
        location = ["dev", "tap1" if IS_CONTROL else "tap0", "ingress"]
        subprocess.run(["tc", "qdisc", "del", *location], capture_output=True, check=False)
        result = subprocess.run(["tc", "qdisc", "add", *location], capture_output=True, text=True, check=False)
        return result.returncode != 0, f"`tc qdisc add` exited with {result.returncode}: {result.stderr.strip()}"


run_case(check_case, has_bridge=True)
