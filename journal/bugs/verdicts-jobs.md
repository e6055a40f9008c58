# Verdicts: revoked hosts, job queues and witness alerts

| Item | Verdict | Evidence |
|---|---|---|
| A revoked host forwards while `fencing.is_paused` | Left as it is | Read. That holds only while the store is stopped or holds its states after a recovery, when a host's lateness says nothing. An earlier revocation is waited out afterwards |
| A revoked host of release 0.1 forwards during the upgrade | No fix in this release | Read. It renews at relays of 0.1, which answer no fence. Stated in docs/security.md |
| A revoked serial that its host has not reported, in a relay outage | Reproduced and fixed | Run: `unreported_revoked_host_forwards_in_relay_outage`. See [the fix](bug-unreported-revoked-host-forwards.md) |
| All read-only tokens share one queue | Fixed | `tokens_of_one_role_take_turns` |
| A tenant's list exceeds its CPU burst | Fixed for its own policies | Read. With the cache, its quota of rules bounds the work |
| A tenant's permitted upload holds its policy's lock while its other uploads send chunks | Left as it is | Read. At most three others, which is the stated limit that a large replacement delays its policy's edits |
| The window of 64 hides urgent builds | Fixed | `queued_build_that_becomes_urgent_overtakes_the_backlog` |
| `EpochwallWitnessUnhealthy` clears with the set | Reproduced and fixed | Run: `unreachable_witnesses_raise_no_alert`. By reading, `EpochwallNodeDown` stayed true, as a warning |
| No alert for hosts that reach no witness | Reproduced and fixed | Run: the same case |
| `IndexWork::of_edit` is charged before a queued attachment | Not reproduced | Read. It is computed after the pacing, so only entries that are queued and not applied are missed |
| A read-only token's `GET /v1/changes` takes the store's lock without a budget | Confirmed by reading; not reproduced or fixed | The list takes the lock once per change, on its role's job threads. `GET /v1/changes/{revision}?wait=false` has no bound without a tenant. `find_progress_within_budget` would bound both, and omit the awaited hosts under load |
