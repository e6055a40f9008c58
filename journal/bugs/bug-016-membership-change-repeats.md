# A change of the voters or the leader ran again when repeated with its key

- **Found by** the independent API tester, a model.
- **Symptom.** After a voter was removed and added again, a repeat of the removal removed it again, without an audit record.
  Leadership moved likewise.
- **Cause.** The key was stored before the change, and the handler ignored that it was a repeat.
- **Fix.** At level 3, one entry records the start and another the result, under the request's key. A repeat with a result changes
  nothing. One without a result runs again only if no other such request has begun since; otherwise it gets 409 with `state:
  unknown`. After a transfer, the new leader records the result.
- **Rejected.** Skipping every repeat: a request that lost its leader after the first entry would then be confirmed and never
  carried out.
- **Tests.** `repeated_membership_change_does_not_undo_a_later_one`, and
  `membership_change_without_a_result_is_not_repeated_after_another`. Case: `voter_removal_repeats_with_key`.
- **Cost.** One more entry for each request. A transfer is answered only once the new leader has committed it.
