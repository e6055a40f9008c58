# `host fence` refused a dead host throughout the upgrade from 0.1

- **Found by** the independent tester of the operator's tools, a model. It is a regression from the fix of bug 92.
- **Symptom.** The host stayed `unknown`, so its VMs could not be recovered until every other host was upgraded.
- **Cause.** The fence refused an unknown host, and no evidence about a host of 0.1 can reach the leader.
- **Fix.** After its usual wait, the fence accepts a host that has not reported while the old relays' witness set is in use. `host remove` and `--cold`, which carry no attestation, still refuse it.
- **Tests.** The case, which needs agents of release 0.1. `source_awaits_its_upgrade_until_it_reports_beside_inherited_witnesses` covers the condition; no Rust test covers the handler.
- **Cases.** `host_fence_refuses_dead_released_host`.
- **Cost.** As in release 0.2, a false attestation about such a host is not caught.
