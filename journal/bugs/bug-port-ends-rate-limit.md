# A port ended a rate limit with a selector, or behind a mirror

- **Found by** an independent tester, a model.
- **Symptom.** 10 Mbit/s became over 3,000 without a warning.
- **Cause.** Only the first match-all filter with an action was bound to the uplink, and every other was skipped silently.
- **Fix.** The uplink gets a copy of each filter, in order and with its protocol and keys. New copies are added before the old
  ones are deleted. An interface with a limit that cannot be copied is refused, and a port that gets one later has a warning.
- **Rejected.** A shared filter block, which must be named when libvirt creates the qdisc.
- **Tests.** `a_policer_for_some_frames_keeps_its_selector`, `a_limit_that_cannot_be_copied_is_refused`. Cases:
  `plug_discards_rate_limit` and `mirror_filter_ends_rate_limit`.
- **Cost.** A mirror on the TAP sees only permitted frames.
