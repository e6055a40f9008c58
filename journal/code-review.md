# Code review before the first release

The review read the rule-change path (API, store, replicated state, leader, relay, agent) line by line, searched the whole
tree for repeated and unused code, and ran the manual's commands on a fresh clone. Of the other crates it read only what
a finding led to.

## Defects

It found no wrong verdict, no read of another tenant's data, and no panic that a client can cause. Four of the five defects
have one cause: a caller could use a shared resource that no limit charged to it.

| Defect | Evidence | Fix |
|---|---|---|
| A rollback is a 20-byte request, but every replica rewrites the policy while it applies nothing else. One tenant within its write rate stalled all others | Measured, below | The policy's history is charged to the tenant's upload rate |
| An emptied policy counted no rules, while its history kept all of them. At the default quota that is 10,000 policies of 100,000 rules, at 31 bytes each: over 30 GB on every store node and relay | Computed; the new test shows the refusal | Growth is refused once the rules, plus those dropped by each policy's last edit, exceed twice the quota |
| Any connection with a valid token was exempt from eviction, so one tenant's idle connections locked everyone out of a node | A test with a limit of 64 connections failed, and passes now | A tenant protects a sixteenth of the limit; the rest of its connections can be evicted |
| Replies to `Fetch` waited in the relay's shared, unbounded outbox. One agent that repeats the request would delay every other host's lease | From reading; [floods](agent-floods.md) were tested later | The asking link's task encodes the reply and then yields, so the flood slows that link |
| `remove-voter` of the leader followed by `transfer-leadership`, as in the manual, ended with 504 although the transfer succeeded. A removed leader never hears of its successor | 8 of 8 runs failed; 0 of 8 now | A removed leader refuses the call, and the client's failover reaches the successor |

### Rollbacks

Sixteen connections of one tenant rolled a 100,000-rule policy back and forth, while another tenant changed one rule at a
time. One run each, with release builds on a 32-core machine at a load average of 40 to 70.

| The other tenant's latency, ms | No rollbacks, p50 / p99 | First 5 s | Next 10 s | Rollbacks accepted |
|---|---|---|---|---|
| Before | 3.1 / 3.9 | 379 / 694 | 386 / 762 | 510 |
| After | 3.8 / 7.2 | 3.7 / 296 | 3.8 / 11.1 | 35 |

Charging only the edits since the requested version would be more exact, but concurrent rollbacks change that set between
the check and the commit. The upload burst still admits about 30 such rollbacks at once, which is the p99 of the first 5 s.

For the memory, counting dropped rules against the quota itself was rejected: a tenant at its quota could then not make
room by removing rules. Discarding the last edit was rejected too, because a policy that was emptied by mistake is the one
that most needs a rollback.

## Formats

Only the log and the snapshots had golden files. The agent, leader and witness services and the saved agent now have them,
and the handoff, takeover and connection table formats are compared with literal bytes. The tests also fail when a message enum gains a
variant, which leaves the old bytes unchanged but breaks an older peer.

## Structure

- A rule change passes through the crates in the order of `docs/architecture.md`, and only its reports travel back.
  Each runtime crate passes events to one state machine and carries out its actions.
- No source file exceeds 400 lines. Of 67 pairs of similar passages, five are identical text; none is repeated logic.
- Removed: two unused transport methods and three unused dependencies. Nine version requirements moved to the workspace.
- Twelve tests have no `assert`. Each fails through `unwrap`, a library's suite, or the simulation's oracle and timeouts.
- The OpenAPI check's instructions installed unpinned tools into the system's Python. They now use a virtual environment.

## Left

- An agent with a valid certificate can open sessions, one log entry each, and send 4 MiB reports, as fast as it likes.
  Revoking its certificate is the only remedy.
- The idempotency keys are one queue for all callers, so a busy tenant shortens the time for which others' keys are kept.
- `Change` and `Problem` repeat five field declarations, and the local API has its own `GrantState`. Both keep the public
  types independent, so they stay.
- Many methods are a bare verb (`send`, `apply`, `run`) whose noun is the receiver, as is usual in Rust.
- The "Performance" sections were measured on a loaded machine, and say so. The review checked that their commands run,
  not their figures.
