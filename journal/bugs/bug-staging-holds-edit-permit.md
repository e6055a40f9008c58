# A paused host delayed a tenant's conditional edits on healthy hosts

- **Found by** an independent tester of the fixes, a model. The fix for [pipelined edits](bug-pipelined-conditional-edits.md) caused it.
- **Symptom.** Behind 80 attachments for a paused host, a detachment with `If-Match` on another host got 429 (D5, D11).
- **Cause.** An edit held one of its tenant's 8 permits while it staged bodies or waited for a cutover's write hold.
- **Fix.** An edit is charged, stages, waits for holds, and only then takes the permit and is charged for any increase of its work. One that is refused there first looks for the result of a concurrent attempt with its key.
- **Tests.** `conditional_edits_hold_no_permit_while_*`, `second_charge_covers_only_the_increase`; the case `staged_attachments_delay_conditional_edit`. The holds and the concurrent attempt have no test.
- **Cost.** A conditional edit computes its work twice, and one that times out on the permit stays charged.
