# Several NICs per VM

A VM had one port, so a guest with two NICs had to be two VMs. Their migrations were separate: a failure between the two cutovers left one
NIC open on each host.

| Option | Result |
|---|---|
| Keep one VM per NIC, and migrate groups of VMs atomically | Not built. Staging, release, handoff, abort and their models would each need a group form |
| One gate, with policies and a connection table per NIC | Not built. Versions, transfers and saved tables would all gain a NIC key |
| **One gate, rule set and table; an identity and a port per NIC** | Chosen. The migration protocol is unchanged, and one epoch fences every NIC |

The address check is per NIC, so a guest cannot send from one NIC's address on another. Rules select a NIC by its addresses.

Two costs remain. NICs with the same address on different networks share their connections. Two NICs on different workers take the same
table lock for each batch, so a second NIC does not double a VM's filtering rate.

## Policies for each NIC

Importers had to give every NIC the union of the lists, which opened a management NIC's ports on the public one. The gate now holds the lists one after another,
and the tag in a connection's key selects the positions that apply. Versions, transfers and the flow cache's program are unchanged.

NICs with one `network` share a tag, so a bond's failover keeps its connections. Changing a `network` changes tags, and an entry under the old tag no longer
guards its flow. We considered refusing the change on a placed VM, and a revision in the VM that the store derives. Both put more into the store than the chosen
rule: an entry of the same flow on another NIC counts as a [gap](table-gaps.md).
