# A high `--concurrency` aborted migrations for lack of descriptors

- **Found by** an independent tester, a model.
- **Symptom.** Over half of 600 migrations failed with "Too many open files".
- **Cause.** Each hook needs four descriptors, and the command kept a shell's soft limit of 1,024.
- **Fix.** The command raises that limit, and gives each hook the original one, since a hook may use `select`. It refuses a concurrency that exceeds the hard limit before it cordons a host.
- **Tests.** `evacuation_raises_only_its_own_limit_on_open_files_or_is_refused`.
- **Cases.** `concurrent_hooks_exhaust_descriptors`.
- **Cost.** None.
