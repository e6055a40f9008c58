# `host fence` refused a powered-off host as live

- **Found by** the independent leases tester, a model.
- **Symptom.** 409 `host-live` until the TCP links of the host timed out.
- **Cause.** A silence that no witness reported counted as zero.
- **Fix.** Without the witnesses' reports, a host is silent once it has left a change unanswered, or has been unreachable, for a lease. Until then it is unknown.
- **Tests.** `host_with_open_links_is_silent_once_it_has_ignored_a_change_for_a_lease`.
- **Cases.** `fence_refuses_dead_host_as_live`.
- **Cost.** None.
