# A restart of the first agent after a reboot gives every VM a gap

**Found by** an independent tester, a model.

**Symptom.** The agent was restarted or reloaded before its first session, and each VM then dropped DNS queries.

**Cause.** Only the first process knew the revision before the reboot.

**Fix.** The marker beside the tables and the takeover state keep it until a session has had a view.

**Rejected.** Leaving the old boot id in the lock file: the secrets there need the new one.

**Tests.** `reboot_leaves_no_gap_whichever_process_gets_the_first_session`. Case: `restart_after_reboot_causes_gap`.

**Cost.** The marker has a content, which release 0.4 ignores.
