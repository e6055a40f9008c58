# Rule hits started again under the same start time

- **Found by** an independent tester, a model.
- **Symptom.** A rule looked unused after its policy was detached and attached again, or after a change of its priority.
- **Cause.** The counts of an absent policy were dropped, and a rule was known by a fingerprint that covers its priority. A full map was also emptied silently.
- **Fix.** Detached policies keep their totals. A count whose rule is gone goes to the best rule that differs only in its priority. A full map restarts all counts of the VM, and moves `since_unix_time_ms`.
- **Rejected.** Counting by a fingerprint without the priority, which would give a shadowed rule the hits of the rule above it.
- **Tests.** `rule_hits_survive_a_detachment_of_their_policy_and_a_new_priority`. Case: `rule_hits_restart_unnoticed` (also `--priority`).
- **Cost.** A rule's first hit computes a second fingerprint.
