# `local release` got 409 when it was repeated after the cutover

- **Found by** a developer, a model, from a tester's lead.
- **Symptom.** A caller that had lost the first answer was told that the VM is not active here, although its release had succeeded.
- **Cause.** The source forgot the release together with the VM.
- **Fix.** When a VM leaves the view, the agent remembers its release if the last view showed the cutover. No abort can follow that, so the store need not send the outcome. The record passes through a takeover, and through a restart in the file `releases`.
  A source that was fenced before it saw the decision cannot tell a cutover from an abort, and refuses: a wrong success could make a hypervisor resume a stale copy.
- **Tests.** Simulation `release_is_repeatable_after_the_cutover_until_the_vm_returns` and `release_is_not_repeatable_after_an_abort_*`, cli `release_is_repeatable_after_the_cutover_and_a_restart`.
- **Cases.** `release_repeated_after_cutover_is_refused`.
- **Cost.** One more field in takeover format 3, and one file write after each migration, for which nothing waits.
