# A change of leader ended the time in which a store from an initial image believed old hosts

- **Found by** an independent tester of the recovery fixes, a model.
- **Symptom.** The voters started from their initial image, a policy was written, and the leadership moved. An old host that connected 3 s after the start dropped its VMs and joined, and the store reported no loss.
- **Cause.** A regression of [the fix for old hosts](bug-old-hosts-never-join.md): only a history's first leader knew that the store was starting. The test's leader always counted as the first.
- **Fix.** Every leader also believes an unlisted host in its own first 30 s, unless a VM is placed.
- **Tests.** `a_later_leader_believes_an_unlisted_host_at_first_unless_a_vm_is_placed`. Case: `election_ends_belief_in_old_hosts`.
- **Cost.** An unused agent key can stop a store without a placed VM for 30 s after each election. If a VM is placed and the leader changes before any old node connects, the loss still goes unnoticed; the log does not record when the store started.
