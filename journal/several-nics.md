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
