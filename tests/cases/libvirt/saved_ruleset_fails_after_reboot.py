#!/usr/bin/env python3
"""A ruleset that was saved on a libvirt host cannot be loaded once an exempt TAP is gone, so the host boots without its own firewall.

Trigger: `nft list ruleset >/etc/nftables.conf` while an unfiltered domain runs. The file is loaded while that domain's TAP does not
exist, as at each boot. `nft` prints each exempt index as a name, and refuses the whole file for a name that it cannot resolve.
Expected (docs/libvirt.md, New TAPs): the tables affect only TAPs.
--control: the ruleset is saved before the domain starts.
"""

from check_libvirt import BARE_DOMAIN, BARE_IP, UNFILTERED_XML, format_interface
from driver.libvirt_guests import run_libvirt_case
from testbed.namespaces import wait_until


def check_case(scenario, arguments):
    host = scenario.source
    namespace, path = host.namespace, scenario.testbed.directory / "nftables.conf"
    namespace.run_command(
        "nft", "add table inet host; add chain inet host input { type filter hook input priority 0; }"
    )
    namespace.run_command("nft", "add rule inet host input tcp dport 23 drop")
    wait_until(
        lambda: namespace.run_command("nft", "list", "tables").count("epochwall") == 3, "the service has its tables"
    )
    rulesets = [namespace.run_command("nft", "list", "ruleset")]
    interface = format_interface("bridge", "52:54:00:00:00:06", "<source bridge='br0'/>")
    host.run_virsh("create", scenario.write_domain(BARE_DOMAIN, interface, BARE_IP, UNFILTERED_XML))
    rulesets.append(namespace.run_command("nft", "list", "ruleset"))
    path.write_text(rulesets[0 if arguments.control else 1])
    host.run_virsh("destroy", BARE_DOMAIN)
    host.kill_service()
    namespace.run_command("nft", "flush", "ruleset")
    result = namespace.try_command("nft", "--file", path)
    if "dport 23" in namespace.run_command("nft", "list", "ruleset"):
        return []
    return [f"the host's own rule is missing: {result.stderr.splitlines()[0]}"]


run_libvirt_case(check_case)
