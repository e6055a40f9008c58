# Policies that changed continuously starved their tenant's other policies

- **Found by** a developer, a model, by reading.
- **Symptom.** In a test of the agent's cache, a policy behind 64 that were replaced faster than they could be fetched or built was never fetched or built.
- **Cause.** The scheduler chooses among each owner's 64 oldest entries, and an entry left that queue only when it needed no task.
- **Fix.** An entry goes to the end of its queue when its task starts. That covers fetches, builds, rebuilds and edit jobs.
- **Tests.** `policies_that_always_need_a_fetch_starve_no_later_one`, `policies_that_always_need_a_build_starve_no_later_one`. No case.
- **Cost.** None.
