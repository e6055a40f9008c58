# A read-only token's lists delayed an operator's requests

- **Found by** a tester's lead (a model); reproduced by the developer of the operator's tools, a model.
- **Symptom.** An operator's list waited for all 834 outstanding lists of a read-only token, for 2.3 s.
- **Cause.** All callers without a tenant shared one queue of jobs, and none has a rate limit.
- **Fix.** Read-only tokens have their own queue.
- **Tests.** `jobs_of_read_only_tokens_leave_the_permits_of_writers`. Case: `read_only_token_delays_operator_jobs`.
- **Cost.** Such jobs can use half of the leader's cores instead of a quarter.
