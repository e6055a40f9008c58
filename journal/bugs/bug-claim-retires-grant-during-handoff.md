# A late source lost its grant while it was handing off

- **Found by** a developer, a model, by reading.
- **Symptom.** In a leader test, a source that received a cutover one lease late lost its revoked grant at the next tick. The log then activates the target ahead of the connection table, and records no handoff. P3 held: the source's gate was closed.
- **Cause.** The fix of [bug 81](bug-081-receive-only-host.md) counted the wait for the report from the host's oldest revocation, and not from its receipt.
- **Fix.** A claim retires a grant only once the leader has known it for 1 s.
- **Tests.** `late_source_keeps_its_revoked_grant_while_it_hands_off`, `late_source_that_reports_no_result_loses_its_revoked_grant_and_keeps_its_session`. No case.
- **Cost.** A VM leaves a host that only receives up to 1 s later.
