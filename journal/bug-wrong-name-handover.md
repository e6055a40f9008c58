# The check of API certificates keeps a leader that reaches no relay

**Found by** an independent tester of the operations fixes, a model. The fix for [a rejected certificate](bug-leader-with-rejected-certificate.md) caused it.

**Symptom.** Only one voter's certificate covered its `api-advertise`. Cut off from the relays and witnesses, it kept leading, and every change got 504.

**Cause.** A handover for reach skips each successor with a rejected certificate, so that the two rules do not alternate.

**Not fixed, and not attempted.** Reach should outrank a wrong name, in both rules. The earlier fix stays: its bug stopped the whole API after one expiry, and this one needs two wrong certificates and a partition.

**Test.** The case `wrong_name_handover_blocks_changes`, as an expected failure.
