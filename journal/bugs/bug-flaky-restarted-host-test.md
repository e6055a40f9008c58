# `a_restarted_host_proves_a_loss` failed under load

- **Found by** a developer, a model, in a run of the suite.
- **Symptom.** It timed out in about one of five runs on a busy machine.
- **Cause.** The test was wrong. It waited for the host's position to equal the change's revision, and a later effect could overwrite that first. After such an effect, the suspension did not name host-0 either.
- **Fix.** It accepts a later position, and the proof of either restarted host.
- **Tests.** 24 concurrent runs passed, five of them with a later position.
- **Cost.** None.
