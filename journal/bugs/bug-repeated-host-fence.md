# A repeat of a finished host fence got 409

- **Found by** reading, by a developer, a model.
- **Symptom.** Once the host had a new session, the repeat with the same key got `session-mismatch`. After the host's removal it got 404.
- **Cause.** The handler looked at the host before the key, and stored no key if the session had already ended.
- **Fix.** Every accepted fence stores its key, and its repeat succeeds once that session has ended.
- **Tests.** `repeated_fence_succeeds_after_a_new_session_and_after_a_removal`.
- **Cases.** `repeated_host_fence_is_refused`.
- **Cost.** One more entry for the fence of a host without a session.
