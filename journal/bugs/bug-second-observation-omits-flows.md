# A second observation did not log the connections that it restored

- **Found by** an independent tester, a model.
- **Symptom.** After observe, enforce and observe, a restored connection had no record. Nor had one whose logged rule was removed and restored, or renamed.
- **Cause.** No pass runs while a VM logs nothing, so the digests of the earlier verdicts stayed. They also lacked the rule's id.
- **Fix.** The digests are cleared when a gate stops logging, and cover the id.
- **Tests.** `connection_is_reported_again_after_its_vm_has_logged_nothing`. Case: `second_observation_omits_flows` (also `--rule`).
- **Cost.** None.
