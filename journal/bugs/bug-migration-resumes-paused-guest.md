# `vm migrate` resumed a guest that its owner had paused

**Found by** reading, by a model.

**Symptom.** After `stop` on another monitor during the copy, the guest ran on the target.

**Cause.** After the copy, both QEMU processes have the same states whether or not the guest was paused.

**Fix.** The driver remembers the source's run state during the copy; each QMP event makes it read that again. It then resumes neither the target nor, in a rollback, the source, and reports `is_paused`.

**Left.** The driver keeps no state, so a run that starts after the copy still resumes the guest, as does one that misses a pause in the copy's last milliseconds.

**Test.** `guest_that_its_owner_paused_during_the_copy_stays_paused`. **Case.** `migration_resumes_paused_guest`. **Cost.** None.

**A repeat after the copy.** A developer, a model, reproduced that it resumed the guest, because only the killed run had seen the pause. The driver now records the pause in the
source's tag when it sees it, and in the target's before the handoff. Test: `repeat_after_the_copy_keeps_the_pause_that_the_first_run_saw`. Case: `repeated_migration_resumes_paused_guest`.
Cost: a guest that is resumed while no driver runs stays paused after the repeat, which reports that.

**Open.** A pause that begins while no driver runs (`--unobserved`). After the copy, the source is `postmigrate` and the target `paused` either way. Leaving the guest paused in doubt
would break every ordinary repeat.

**The libvirt recipe** resumed a domain that was paused before the migration. An independent tester, a model, found that by reading. The recipe now reads the state first. Its `virsh`
steps were run with two daemons, before and after the change; no automated test runs libvirt. It still misses a pause during the copy.

**The converse** (a regression of the record; found by an independent tester of these fixes, a model). A guest that its owner resumed after the driver was killed stays paused, and `--roll-back` printed
"running on its source". It now prints "paused": `rollback_reports_whether_it_leaves_the_source_paused`. The run state stays wrong, because by reading QEMU shows none from before the copy's end. The record is kept,
since without it every repeat runs a guest that its owner had stopped. Expected to fail: `repeated_migration_keeps_resumed_guest_paused`.
