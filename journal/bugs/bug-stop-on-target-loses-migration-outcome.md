# No host decided a migration whose guest stopped on its target, or was paused

- **Found by** an independent tester, a model.
- **Symptom.** The VM stayed staged, and `virsh start` on the only host with its domain was refused.
- **Cause.** Only the target reported an arrival, and the status of a destroyed guest does not show whether it ever ran there. The source reported a failure only for a running guest.
- **Fix.** The source's libvirt enters the phase `confirm3` only after the target has confirmed the arrival. The source's `stopped` hook records that, and its service releases the gate and reports it. A paused guest's job has failed if it ends before `perform3_done`, and that phase now releases its gate.
- **Rejected.** Taking a stop in `shutdown` for an arrival: libvirt leaves the same status when it destroys the target of a client that has died at the switchover, and the source then has the only copy.
- **Tests.** `source_releases_and_reports_a_departure_even_if_its_service_has_missed_the_job`, `arrival_that_a_released_source_reports_is_a_cutover`, `job_of_a_paused_guest_has_failed_if_it_ends_before_the_switchover`, `only_a_confirmed_copy_is_a_departure_and_a_paused_guest_has_a_switchover`. `check_libvirt.py` required that no decision be made without the target's service. It now requires none until the guest has arrived, and the cutover after that.
- **Cases.** `stop_on_target_loses_migration_outcome`, also with `--managed-save` and `--paused-guest`.
- **Cost.** A source that has handed a VM off can have that cutover recorded.
