# A recovery ignored voters that the surviving log did not list

**Found by** the independent store tester, a model. One voter was down while the cluster grew from three to five, and the other two old voters lost their disks.
The three recovered as the old cluster, without an acknowledged revocation.

**Cause.** Only a single voter waited for the other addresses in `--stores`.

**Fix.** A recovery without a proven majority waits for every address in the `--stores` of every node that reports. It reads the lists with a new request, `Describe`, so
one current list is enough. The first start of a cluster of several voters is exempt, as is the former address of a voter that has reported from a new one.

**Rejected.** Waiting only if a disk is empty or damaged: a restored image looks intact.

**Tests.** `recovery_waits_for_a_voter_that_only_the_configuration_of_one_node_names`. Case: `recovery_ignores_added_voters`.

**Cost.** Availability: a spare or removed address in `--stores` blocks the recovery from a power loss until the operator deletes it. The log names the address and the node that lists it,
and a running node warns of such an address every minute.

**Later.** The exemption of the first start [needs a proof](bug-initial-image-ignores-added-voters.md).
