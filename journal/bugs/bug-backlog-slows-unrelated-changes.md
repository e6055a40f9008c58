# Changes that waited for one host slowed every other change

- **Found by** the independent tester of the operator's tools, a model.
- **Symptom.** With 360,000 changes waiting for a host that was not yet upgraded, an unrelated change took 41 ms instead of 2 ms.
- **Cause.** Every tick walked all old pending changes to find the late hosts, and every `Acknowledge` entry listed them all.
- **Fix.** A host is late by its oldest awaited change. Behind a large backlog, the entry waits for acknowledgements of a quarter of its
  size, or for 100 µs for each pending change.
- **Tests.** `acknowledgements_behind_a_large_backlog_are_logged_rarely`. Case: `upgrade_backlog_slows_unrelated_changes`.
- **Cost.** Behind such a backlog, a new leader waits again for more changes that were already acknowledged, until their hosts report.
