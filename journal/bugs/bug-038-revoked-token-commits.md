# A revoked token's large write was committed after the revocation

- **Found by** the independent API tester, a model.
- **Symptom.** The token was revoked at revision 30 while its write was uploaded and staged. The write got 200 at revision 44.
- **Cause.** Only the API checked the token, up to 10 s before the commit.
- **Fix.** Each entry of the API carries the token's digest after the fields that release 0.2 reads. At level 3 the log refuses an
  entry whose token is gone or has expired.
- **Rejected.** Checking the author's name, because rotating a leaked token reuses its id.
- **Tests.** `write_is_refused_after_its_token_was_revoked_or_expired`. Case: `revoked_token_commits_staged_write`.
- **Cost.** 32 bytes in each entry.
