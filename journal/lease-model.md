# Model-checking the lease scheme

## Problem

The scheme in [lease-authority.md](lease-authority.md) lets two authorities renew a lease, keeps fences only in memory, and has no
`BeginExpiry` entry. Its safety argument was prose. The property: **no agent holds a valid lease once its session's expiry is
committed**.

## The model

`crates/simulation/src/lease_model` is a stateright model of one session, searched breadth-first.

| Concern | Abstraction |
|---|---|
| Time | Timers count down, and requests are indexed by age. Time and the number of renewals are unbounded, and the state space is finite. |
| Drift | The worst case: a 1-tick lease lasts 2 ticks on the agent, and every wait runs on the fastest clock. |
| Messages | A sent message stays deliverable forever, which covers loss, delay and repetition. |
| Quorum round | It succeeds for a leader that was current at or after the request was sent, and may complete at any later time. |
| Deposed leader | It keeps granting, barring, fencing, proposing and producing tables. Its entry can commit until a later term's first entry does. |
| Apply lag | A leader's applied state trails the committed state, while relays know the newest witness set at once. |
| Witnesses | They restart with no memory. A relay outside the current set may already hold a table. |

Tables, fences and confirmations are sent as soon as they may be. Sending one changes nothing at the sender and delivery is
optional, so this loses no behaviour, and it spares the search one branch per message.

## Results

`cargo run --release -p epochwall-simulation --example check_lease_model`, 8 threads of a shared 32-core machine. The first three
rows run in `cargo test`.

| Witness sets by generation | Terms | Witness restarts | States | Time | Violations |
|---|---|---|---|---|---|
| {a} | 2 | 1 | 18,249 | 0.03 s | 0 |
| {a}, {b} | 1 | 1 | 171,865 | 0.2 s | 0 |
| {a, b, c} | 1 | 0 | 9,026 | 0.02 s | 0 |
| {a} | 3 | 2 | 442,793 | 0.9 s | 0 |
| {}, {a}, {} | 2 | 1 | 7,275,501 | 14 s | 0 |
| {a}, {b}, {a} | 1 | 2 | 15,926,171 | 40 s | 0 |
| {a}, {b} | 2 | 1 | 13,837,887 | 24 s | 0 |
| {a, b, c} | 2 | 1 | 10,336,857 | 24 s | 0 |
| {a, b, c}, {b, c, d} | 1 | 0 | 20,788,790 | 71 s | 0 |

Sets of one witness check the interplay of terms, generations and restarts. Sets of three check majorities. All four dimensions
together were not searched; the deterministic simulation samples them.

## Every rule is necessary

Each of 33 rules was removed in turn, and each removal has a counterexample of 7 to 17 steps. The example program prints them all.
The less obvious ones:

| Removed rule | Shortest counterexample |
|---|---|
| The agent accepts only a grant that extends its deadline | It holds a lease from the old set, accepts an older leader grant that names the new set, and reports the new generation. Only the new set is fenced. |
| A session starts at the current generation | The new session accepts a grant from a set that predates it, which no fence covers. |
| A fence needs a table of the same term | The fence raises a floor in last term's table. This term's first table, produced before the bar, then replaces it. |
| A table of the same term is merged | A table produced before the bar arrives after the fence. |
| A witness refuses a generation newer than its table | A set installed after the expiry contains a relay that holds a table from before the bar. |
| A table echoes the process nonce | A restarted witness receives a table that its predecessor requested before the bar. |
| A table needs a quorum round | A restarted witness asks a deposed leader, which never saw the bar. |

## What the prose left out

The scheme as written had no flaw, but writing the model exposed assumptions that it did not state:

- **A restarted leader must not resume its term.** Bars are in memory. A leader that proposes an expiry, restarts and leads the same
  term again renews the session while the entry commits. openraft resumes the term by default, so turning
  `enable_leader_restore` off is a safety setting.
- **A confirmation counts only in the term of its fence.** One node can lead two terms, and the table of the second one clears the fence.
- **The fence covers every set up to the newest one applied**, not only the set that the session last reported.
- **A restore cannot simply wait out all leases.** Witnesses renew without a store, and a backup may not even name them. This is
  outside the model.
