# The check of API certificates keeps a leader that reaches no relay

**Found by** an independent tester of the operations fixes, a model. The fix for [a rejected certificate](bug-leader-with-rejected-certificate.md) caused it.

**Symptom.** Only one voter's certificate covered its `api-advertise`. Cut off from the relays and witnesses, it kept leading, and every change got 504.

**Cause.** A handover for reach skips each successor with a rejected certificate, so that the two rules do not alternate.

**Fix.** A voter is *cut off* if it reaches no dedicated relay and lacks the witnesses, and both rules rank it last. A leader that is cut off hands over
whatever its successor's certificate. A leader with a wrong name asks each trusted voter, in a request for `/healthz`, and skips one that is cut off.

**Rejected.** Letting any better reach outrank the name. With only the relays cut off, the case's change was acknowledged in 0.5 s and traffic passed, whereas a
leader with a wrong name serves no forwarded request (`rejected_certificate_causes_no_repeated_handovers`). So a leader that lacks only the witnesses, or only the relays, stays.

**Tests.** `voter_with_a_wrong_name_outranks_one_that_is_cut_off`. Case: `wrong_name_handover_blocks_changes`.

**Superseded** by [one order for every handover](bug-handover-to-voter-without-relays.md), which also repairs `--witnesses-only`.

**Cost.** While such a successor leads, clients must reach it directly, under a name that its certificate has.

An independent tester of the order of handovers, a model, found two regressions. A leader with an unusable API stayed if it reached one more relay than its successor (`one_more_relay_keeps_misnamed_leader`).
Now only over twice as many count, as in a handover for reach; test: `relays_rank_a_node_only_if_*`. **Still open:** each leader judges the store nodes' capacity by the ones that it reaches, so two can
disagree and alternate. No fix was attempted; a voter could report the capacity that it reaches. The order stays, because without it changes are blocked. Expected to fail: `unequal_capacity_alternates_leaders`.
