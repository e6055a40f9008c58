# Hosts that rejoined replaced the majority of an earlier list

- **Found by** an independent tester of the recovery fixes, a model.
- **Symptom.** Two removed hosts rejoined while the only listed one was down, and a witness set was installed. After a rollback of every voter, a revocation got `200 enforced` while a rejoined host kept forwarding.
- **Cause.** The [earlier fix](bug-total-rollback-forgets-witness-set.md) took each earlier list for a prefix of the host table, but a host that rejoins gets its old index back. The model had no such step.
- **Model.** Hosts now rejoin in `rollback_model.rs`. The earlier rule, `MajorityOfEachPrefix`, has a counterexample, and the new one has none.
- **Fix.** `Tables::recent_joins` holds the revision of each join or rejoin, until a majority of the hosts from before it has received a later entry. The lists are the prefixes in that order.
- **The tester's lead** was that dead early hosts block every set although most hosts run. It had two causes.
  - A growth of less than a quarter was never recorded, so hosts that failed at any later time could block a set. The hosts are now informed at most 30 s after any join, and each join is recorded by itself.
  - Hosts that failed *before* the fleet grew still block it, until they return or `host remove` retires them; the leader's log names one. No safe rule avoids that. If they returned after a rollback to that time, every listed node would be exactly as
    after a power loss, and the store would serve. That is the model's counterexample for `MajorityOfCurrentList`, even with a recovery that waits for every host.
- **Tests.** `rollback_model`, `rejoined_hosts_do_not_replace_the_majority_of_an_earlier_list` and `a_small_growth_is_recorded_after_the_notice_delay`. Case: `rollback_forgets_witness_set_of_rejoined_hosts`.
- **Cost.** While hosts join, one more small effect for each host every 30 s. `RecordInformedHosts` and its snapshot record, which no release has written, now hold revisions.
