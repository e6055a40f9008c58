# An abort with `unless_released` was committed after a release during its wait

- **Found by** an independent tester, a model.
- **Symptom.** If the leader could not reach the target, the abort got 200 a second after the release, and closed the target's open gate. Release 0.4 refused the release.
- **Cause.** The condition was checked only before the new wait for the hypervisor's copy, which takes 2 s for a silent host.
- **Fix.** It is checked again after the wait.
- **Tests.** The case, which CI runs.
- **Cases.** `conditional_abort_ignores_later_release`
- **Cost.** One more query to the source. A release during the commit itself is still not noticed, as in 0.4.
