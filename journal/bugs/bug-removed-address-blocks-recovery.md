# A removed address blocked a recovery

- **Found by** the independent tester of the fixes, a model. The fix of bug 3 caused it.
- **Symptom.** After a removal by the manual, two voters lost power. All three ran, and waited for the removed node.
- **Cause.** The survivor reported the `--stores` of its start, which predate the removal.
- **Fix.** A process omits each address that it saw leave the voters after its first read barrier. That covers a machine replaced under its id. A removed node that still runs is then not asked for its list.
- **Rejected.** Exempting every removal in a proven log: the address may have been added again while the node was down, and then the list is the only evidence.
- **Tests.** `recovery_does_not_wait_for_an_address_that_a_running_voter_saw_retired`, `a_removal_from_before_the_start_retires_no_address`. **Case.** `removed_address_blocks_recovery`.
- **Cost.** One more request in each round of admission. A voter that starts with the old list after the removal still needs a restart. A host name is matched only once it has answered, at the start or in the check of every minute.
