# A staging was confirmed without the table once its source's session ended

- **Found by** the independent tester of the core, a model. Release 0.2 does the same.
- **Symptom.** The source's agent had crashed, and the staging returned 200 when its session expired or was replaced. The cutover then lost every connection.
- **Cause.** The condition asked every active grant for its copy, and the end of the session had removed the only one.
- **Fix.** It needs an active source that has copied the table. The call now times out and names the source, or gets 409 `superseded` once the source is recovered. A staging that was recorded complete before stays confirmed.
- **Tests.** `staging_waits_for_a_source_whose_session_ends_meanwhile`.
- **Cases.** `staging_confirms_after_source_session_ends`, also with `--restart`.
- **Cost.** None.
