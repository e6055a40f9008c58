# A small policy waited behind its owner's backlog on a host

- **Found by** the independent tester of the clients, a model. A regression from d2e6ff3.
- **Symptom.** While a host loaded 320 large policies of the operator, a one-rule quarantine policy waited for two thirds of them (D11).
- **Cause.** The scheduler saw only each owner's oldest 64 entries, whatever their priority and size class.
- **Fix.** It sees 64 for each owner, priority and size class. An entry is classified when it changes. A priority can change without the entry, so each scheduling pass also checks 32 entries again, in a cycle.
- **Tests.** `fetch_waits_for_no_backlog_*`, `small_build_waits_for_no_backlog_*`, `queued_build_that_becomes_urgent_*`; the case `large_policies_hide_small_policy_of_same_owner`.
- **Cost.** Up to 32 more checks of urgency in each pass. An entry that becomes urgent while it is queued waits for up to one pass per 32 queued entries.
