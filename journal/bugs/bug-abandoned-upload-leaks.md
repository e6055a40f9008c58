# An abandoned upload stayed in the store until the next term

- **Found by** a reader of the store's code, a model; reproduced by the developer of the API, a model.
- **Symptom.** Both followers paused for 0.45 s, twenty times, during large writes. After every policy was deleted, a backup still held
  thousands of their rules.
- **Cause.** `FreeUpload` was proposed once. Raft refuses proposals once the leader has not heard from a majority for the election
  timeout, and the leader steps down only somewhat later. If the majority returns in between, the term continues.
- **Fix.** The leader repeats the proposal every second, until the upload is gone or it no longer leads.
- **Tried.** Pauses of 1.5 s do not show it: the leader steps down, and the new term frees every upload.
- **Tests.** `a_refused_proposal_is_repeated_exactly_until_it_takes_effect` fails in every run without the repetition.
  `upload_that_is_abandoned_while_the_leader_has_no_majority_is_freed` uses real processes, and fails without it only if a write ends
  within such a gap. Case: `abandoned_upload_leaks`.
- **Cost.** None.
