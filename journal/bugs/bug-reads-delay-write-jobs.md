# Lists delayed an operator's writes and commands

- **Found by** the independent tester of the clients, a model, as three cases.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `vm_list_blocks_operator_jobs` | A list resolved each policy's references again for each VM, and went on after its caller had left | One `VersionCache` for the page. The job checks for a dropped request and the deadline at each VM | `list_caches_policy_versions_*` |
| `orchestrator_lists_delay_operator_jobs` | Only read-only tokens had a separate queue | Permits by role and by read or write, also for tenants. The tokens of a role take turns | `jobs::tests` |
| `refused_tenant_write_holds_policy_lock` | A chunked write took the policy's lock, and then waited for its tenant's permit | It is planned before the lock. If the base has moved, it is planned again under the lock, without a permit and at normal priority | `write_whose_job_is_queued_*` |

- **Rejected.** Holding the permit while waiting for the lock: two writes of one locked policy would occupy all of a role's permits.
- **Cost.** A chunked write whose policy changes while it is planned or waits is planned twice. A tenant runs two jobs at once, and up to four repeated plans, all charged to its CPU quota. A list of VMs that exceeds `timeout_ms` gets 504 instead of a late page.
