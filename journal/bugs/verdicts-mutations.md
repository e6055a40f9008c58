# Verdicts on six mutations that survived

No rule was broken, and none was dead code. Each mutation was run against its test: the test fails with it, and passes without it.

| Removed rule | Why it survived | Now caught by |
|---|---|---|
| A source that succeeds itself awaits no table from the aborted target | A later rule, for takeovers from release 0.2, also empties the awaited hosts at a permitted epoch that is not yet active. The mutation now removes both | `late_table_keeps_its_deadline_through_an_abort_of_the_next_migration` |
| The same line alone | It also keeps the revision at which the predecessors were fenced. Without it, a late table gets a version that no earlier host forwarded under. That is now a mutation of its own | `abort_of_the_next_migration_adds_no_version_to_a_late_table`, new |
| A host with a short lease leaves its relays sooner | The first delay is 50 ms anyway, which is a quarter of the test's lease. The rule shortens it only for a shorter lease | `host_with_a_short_lease_leaves_its_relays_after_a_quarter_of_it`, new, at the minimum lease |
| A slow relay excuses its hosts | The test also delayed the hosts' links, and a host's stated round trip excuses that delay (read). Only this rule covers a delay between the relays and the store | `relays_that_are_far_from_the_store_put_no_host_on_probation`, which now also delays only the store nodes' links |
| A VM's first version advances only together with its gate | The test's first effect already gave the VM over 64 dependencies, so it got no version before its turn | `vm_that_gains_many_sets_in_a_longer_update_is_reported_as_lagging_until_its_turn`, which now also starts with 2 sets |
| Only the live session can end itself | It had no test. Only a random seed had caught it | `late_request_to_end_an_earlier_session_does_not_end_the_next_one`, new: P5 |
| A witness record is kept until the earlier histories are fenced | A set is installed only once most hosts have its announcement. The test isolated them all, so its trace shows no unlisted set | `restore_waits_for_an_unlisted_set_that_no_listed_host_learned_of`, which now removes the isolated hosts and asserts that the set was replaced: P5 |

`restore_waits_for_an_attestation_although_no_record_shows_the_unlisted_set` shares that last set-up, and still catches its own mutation.
