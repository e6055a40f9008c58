# A VM had no gate after a plain restart of its source of release 0.2

- **Found by** the independent tester of the recovery and migration fixes, a model. The last fix of bug 89 caused it.
- **Symptom.** While the staged target renewed its lease but reached no relay, no host forwarded.
- **Cause.** Only a table's label could show that the source had not released the VM, and release 0.2 writes none.
- **Fix.** An agent of either release reports a release at once on every link, and forgets its grants before it asks to end its session. The leader takes that request only from a route that has carried
  the session's reports, so its newest report is then final. If that shows no release, the recovery waits one lease, as with a label. This also covers a graceful reboot.
- **Tests.** Simulation `source_that_stops_and_loses_its_tables_is_recovered_unless_it_has_released`. Case: `unreleased_source_awaits_isolated_target --previous`.
- **Cost.** None.
- **Was open** until [the source kept evidence in its data directory](../release-evidence.md). After a crash without a label, a release just before the crash leaves the same state everywhere but on the isolated target, whose renewals do not name its VMs. The store therefore has no safe choice.
  An election before the recovery forgets the final report; an entry could keep it, and was not attempted. Expected to fail: the case without arguments.
