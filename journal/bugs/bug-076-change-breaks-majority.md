# A removal or a revocation left no working majority

**Found by** the independent store tester, and the tester of known limits, both models. All writes stopped, and neither command could be undone.

**Cause.** `remove-voter` counted a voter with a stalled disk, because it answers heartbeats. A revocation checked nothing.

**Fix.** A removal commits an entry first, and needs a majority of the remaining voters to synchronize it within 1.5 s. A revocation reads each voter's serial from a new link, and is refused
if a voter uses it and no majority works without that voter. One lock orders both kinds of change. There is no flag to force it, since a rotation always makes the revocation possible.

**Tests.** `a_removal_does_not_count_a_voter_whose_disk_is_stalled` and `certificate_that_the_majority_needs_is_revoked_only_after_its_rotation`. Cases: `removal_counts_stalled_voter`, `revoking_voter_majority_stops_store`.

**Cost.** One more entry for each removal, and a connection to each voter for each revocation.
