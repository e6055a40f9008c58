# After a move, a revoked entry blocked a permitted SYN for hours

**Found by** the independent packet tester, a model.

**Symptom.** A SYN that should replace a revoked connection after 60 s was `connection_revoked` for up to 9.3 hours.

**Cause.** The idle time is derived from the expiry, which an export rounded up.

**Fix.** An export adds at most 1 s (bug 48), and an import never gives more than that and the timeout, which bounds the rounded entries of release 0.2.

**Tests.** `a_revoked_connection_yields_to_a_syn_on_time_after_any_number_of_moves`.

**Cases.** `revoked_entry_blocks_syn_after_move`.

**Cost.** That of bug 48.
