# A repeated `vm migrate` kept the guest paused for 65 s

**Found by** an independent tester of the driver's fixes, a model. The check for a detached port on a repeat had caused it.

**Symptom.** With the source's agent or its forwarder stalled, both copies stayed paused for 65 s.

**Cause.** The repeat counted the source's ports with a call that has the timeout of long operations.

**Fix.** It counts them within 500 ms. Without an answer it checks only that the target's ports are connected.

**Tests.** Only the case, `repeated_migration_waits_for_stalled_source_agent`.

**Cost.** A detached target port goes unnoticed if the source's agent is stalled too.
