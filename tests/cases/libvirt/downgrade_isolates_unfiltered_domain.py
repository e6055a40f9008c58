#!/usr/bin/env python3
"""After a libvirt host has gone back to release 0.4, each unfiltered domain that starts has no network.

Trigger: the service of this release has run. The host's binary is replaced by $EPOCHWALL_0_4_BINARY and the service restarts, as in a
downgrade of the package, whose prerm deletes the nftables tables only at a removal. A domain that is marked `unfiltered` then starts.
Expected (docs/libvirt.md, Start a guest): nothing filters it.
--control: the tables are deleted at the downgrade.
"""

import os

from check_libvirt import BARE_DOMAIN, BARE_IP, UNFILTERED_XML, format_interface
from driver.libvirt_guests import run_libvirt_case
from testbed.namespaces import wait_until


def check_case(scenario, arguments):
    host = scenario.source
    wait_until(
        lambda: host.namespace.run_command("nft", "list", "tables").count("epochwall") == 3,
        "the service has its tables",
    )
    host.kill_service()
    host.run_command("ln", "--symbolic", "--force", os.environ["EPOCHWALL_0_4_BINARY"], "/usr/bin/epochwall")
    if arguments.control:
        host.namespace.run_command("nft", "flush", "ruleset")
    host.start_service()
    interface = format_interface("bridge", "52:54:00:00:00:06", "<source bridge='br0'/>")
    host.run_virsh("create", scenario.write_domain(BARE_DOMAIN, interface, BARE_IP, UNFILTERED_XML))
    return [] if scenario.is_guest_reachable(BARE_IP, 40) else ["the unfiltered domain is unreachable after 40 s"]


run_libvirt_case(check_case)
