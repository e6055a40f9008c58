# New addresses after a power loss left the store suspended

- **Found by** the independent store tester, a model.
- **Symptom.** Every voter returned with its disk and a new address. The store waited without limit for three witnesses that were running.
- **Cause.** A witness at a new address is another member, so the voters' old set never answered.
- **Fix.** A voter that recovers with a disk which lists it at another address has left that address. Once no majority of the set remains, the leader records the set as stopped, and waits out its leases.
- **Rejected.** Matching members by id alone: replacement machines with empty disks say nothing about the old ones, which may be cut off and renewing.
- **Tests.** `only_a_voter_that_recovers_with_its_disk_has_vacated_its_address`, `a_set_has_stopped_once_a_majority_has_vacated_its_addresses`.
- **Case.** `new_addresses_after_power_loss`.
- **Cost.** None. Voters that get new addresses and also lose their disks still need `cluster fence-witnesses`.

**Still open.** The case `moved_witnesses_suspend_recovery` shows what remains, as an expected failure.
