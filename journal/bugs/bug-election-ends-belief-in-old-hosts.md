# A change of leader ended the time in which a store from an initial image believed old hosts

- **Found by** an independent tester of the recovery fixes, a model.
- **Symptom.** The voters started from their initial image, a policy was written, and the leadership moved. An old host that connected 3 s after the start dropped its VMs and joined, and the store reported no loss.
- **Cause.** A regression of [the fix for old hosts](bug-old-hosts-never-join.md): only a history's first leader knew that the store was starting. The test's leader always counted as the first.
- **Fix.** Every leader also believes an unlisted host in its own first 30 s, unless a VM is placed.
- **Tests.** `a_later_leader_believes_an_unlisted_host_at_first_unless_a_vm_is_placed`. Case: `election_ends_belief_in_old_hosts`.
- **Cost.** An unused agent key can stop a store without a placed VM for 30 s after each election.

**With a placed VM** (`--placed`; the developer of that fix, a model, knew of it). The loss still went unnoticed, because the log does not record when the store started. Now each node that starts with
an empty log remembers when it applied the entries before the first witness registration, and as a leader it believes an unlisted host for 30 s from then. A node that replays its own log does not, or each restart would
give an unused key 30 s. Test: `a_later_leader_that_saw_the_history_begin_*`. Cost: an unused key also counts if a node with an empty disk receives the whole log and leads within 30 s.
