# An abandoned upload stayed in the store until the next term

- **Found by** a reader of the store's code, a model; reproduced by the developer of the API, a model.
- **Symptom.** Both followers paused for 0.45 s, twenty times, during large writes. After every policy was deleted, a backup still held
  thousands of their rules.
- **Cause.** `FreeUpload` was proposed once. Raft refuses proposals once the leader has not heard from a majority for the election
  timeout, and the leader steps down only somewhat later. If the majority returns in between, the term continues.
- **Fix.** The leader repeats the proposal every second, until the upload is gone or it no longer leads.
- **Tried.** Pauses of 1.5 s do not show it: the leader steps down, and the new term frees every upload.
- **Test.** `upload_that_is_abandoned_while_the_leader_has_no_majority_is_freed`. Without the fix it fails only if a write ends within
  such a gap. Case: `abandoned_upload_leaks`.
- **Cost.** None.
