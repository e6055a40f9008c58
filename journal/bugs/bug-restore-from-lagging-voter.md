# A restore from a voter that had been down lost writes

- **Found by** the developer of [bug 22's fix](bug-022-damaged-log-as-source.md), a model, by reading.
- **Symptom.** `store init --from-data-directory` accepted the directory of a lagging voter with a warning. A revoked rule and a revoked token were in force again, although two intact directories had the revocations.
- **Cause.** One directory holds no evidence of later entries.
- **Fix.** The option can be repeated, and the log with the highest last id is used. `init` refuses unless the directories are a majority of the voters that this log lists, or `--confirm-other-disks-lost` is given.
  It also refuses a repeated path, directories of different clusters, and one with entries that the chosen log's era has lost.
- **Rejected.** Exempting a log that records the store's stop: that entry may never have been committed.
- **Test.** `a_restore_needs_the_directories_of_a_majority_and_takes_the_most_advanced`. **Case.** `restore_from_lagging_voter_loses_writes`, which now goes on with a second directory after the refusal.
- **Cost.** A command of release 0.2 with one directory of three is refused. A directory does not name its node, so two copies of one count as two.
