# `cluster status` did not name the hosts that block a witness set

- **Found by** the developer of the [wait for hosts](bug-total-rollback-forgets-witness-set.md), a model.
- **Symptom.** With most hosts down, a dead witness was not replaced, and only the leader's log said why.
- **Cause.** The API did not report that wait.
- **Fix.** `/v1/cluster` has `hosts_blocking_witness_set`: the first five hosts that lack the announcement, of the earliest list without a majority. `cluster status` prints them with the remedy.
- **Tests.** `only_the_uninformed_hosts_of_the_list_without_a_majority_are_named`, `the_status_names_the_hosts_that_a_witness_set_waits_for`.
- **Cost.** One field.
