# An agent loaded a VM's sets in quadratic time

- **Found by** the independent tester of rules, a model.
- **Symptom.** With 8,000 one-address sets, an attachment or a restart stopped the VM for about a minute.
- **Cause.** After each body, the agent scanned every cached entry for fetches, builds and edit jobs, and every dependency of every waiting
  VM.
- **Fix.** Each kind of task has a queue for each owner, and the scheduler sees the 64 oldest entries of each. A rule version counts its
  missing indexes, and finds a set by binary search.
- **Tests.** `loading_sets_takes_linear_work`. Case: `many_sets_load_in_quadratic_time`.
- **Cost.** Among more than 64 waiting bodies of one owner, age decides before urgency. Each set is still one fetch, with eight of an owner
  in flight, and a relay
  serves a host 2,000 a second: the case's restart now takes 5 s.

**Still open.** The case `restart_stops_vm_with_many_sets` shows what remains, as an expected failure.
