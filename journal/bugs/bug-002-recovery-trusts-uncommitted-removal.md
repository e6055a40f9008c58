# A recovery trusted an uncommitted voter removal

**Found by** the independent store tester, a model. With one lost disk of three, two nodes recovered without the third, which alone held an acknowledged revocation.

**Cause.** A recovery takes its voters from the newest log, and cannot tell whether that membership was committed. That is right only for joint changes, but
openraft changes the voters in one entry wherever the majorities intersect: 3 to 2, 5 to 4, 2 to 3 and others.

**Fix.** Every change of the voters appends a joint membership first (`change_voters`). That entry names both sets, and the final one exists only once a majority of each holds
everything before it.

**Rejected.** Demoting the voter to a learner first. If the demoted node has the uncommitted entry, and is the only one left with an acknowledged write, it cannot campaign.

**Tests.** `the_first_entry_of_every_change_names_the_old_and_the_new_voters` covers each step from 1 to 5 voters and back. `recovery_waits_for_a_voter_whose_removal_was_not_committed` runs the
failure with three and five voters. The case `recovery_trusts_uncommitted_removal` no longer reaches its trigger: a removal first checks the remaining voters with an entry, so a link that
has already failed stops it.

**Cost.** One more entry for each change, which needs a majority of the old voters too. No format changes.
