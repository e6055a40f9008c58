# A kept entry of an adopted connection admitted a revoked, reversed one

- **Found by** an independent tester, a model.
- **Symptom.** After a reverted cutover, the source forwarded an inbound connection that had reused an adopted one's ports on the target, and was revoked there. Release 0.4 did not.
- **Cause.** The [fix for hidden inbound connections](bug-adoption-hides-inbound-connection.md) added assumed origins, and only an entry with a known origin became outdated.
- **Fix.** An assumed origin becomes outdated too. The entry has no free bit, so the opening time 0 in its stamp says that a confirmation restores the guess.
- **Rejected.** Needing both rules for good would cut every adopted connection at such a revert. Confirming it as a known origin would let it outlive a `deny` of its reverse.
- **Tests.** `kept_adopted_entry_admits_no_reversed_connection`, `kept_adopted_entry_stays_a_guess_if_its_reverse_was_never_allowed`
- **Cases.** `kept_adopted_entry_admits_reversed_connection`
- **Cost.** No format changes. Until its next packet or confirmation, such an entry is not listed as a guess.
