"""A VM forgets that each NIC has its own list once its last additional NIC is removed, so the next NIC gets the primary NIC's.

Trigger: the primary NIC allows HTTPS from anywhere, and the NIC mgmt has an empty list. mgmt is unplugged with `--remove-nics`, and
its replacement is added with `--nic`, without `--policies`.
Expected (docs/rules.md, Policies for each NIC): "no NIC inherits anything". The store refuses the same two edits in one write, and
the second edit whenever another additional NIC remains.
Got: both commands exit with 0, and mgmt admits HTTPS from anywhere.
`--control` makes both edits in one command.
"""

from driver.addresses import REMOTE_ADDRESS, VM_ADDRESS, VM_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.exports import run_client
from driver.frames import build_tcp_frame
from driver.rules import HTTPS_PORT, TRACKED_RULE

IDENTITY = ["--mac", VM_MAC, "--addresses", VM_ADDRESS]


def check_promise():
    with DevCluster(host_count=1, relay_count=0) as cluster:
        cluster.create_vm("web", "host-0", [TRACKED_RULE], mac="02:00:00:00:00:09", addresses=["192.0.2.5"])
        update_vm = lambda *flags: run_client(cluster, "vm", "update", "web", *flags).returncode
        syn = build_tcp_frame(REMOTE_ADDRESS, VM_ADDRESS, 40000, HTTPS_PORT)
        require(update_vm("--nic", "mgmt", *IDENTITY, "--policies") == 0, "mgmt was not added")
        require(cluster.get_verdict("host-0", "web/mgmt", syn) == "no_matching_rule", "mgmt has no list of its own")
        removal, addition = ["--remove-nics", "mgmt"], ["--nic", "mgmt2", *IDENTITY]
        exit_codes = [update_vm(*removal, *addition)] if IS_CONTROL else [update_vm(*removal), update_vm(*addition)]
        verdict = cluster.get_verdict("host-0", "web/mgmt2", syn)
        return verdict == "forwarded", f"exit codes {exit_codes}; a SYN on the new NIC is {verdict}"


run_case(check_promise)
