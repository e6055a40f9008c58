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

# Second model: direct witnesses and committed floors

`lease_model` now checks the second design in [lease-authority.md](lease-authority.md); commit `6bbaf7d` holds the first. The property: **once a
leader counts a host as enforcing a revision, the host enforces it or holds no valid lease.** A bar is a floor that the host never meets.

| Concern | Abstraction |
|---|---|
| Leases | A long one of 2 ticks and a short one of 1, plus 1 tick of drift. A changed lease and probation are the same step, since a witness states the lease of its table |
| Tables | A witness can be fed any prefix of the log that is newer than its own |
| Leaders | The leader reads any prefix, which covers a deposed one, and can lose its soft state at any time. No term count is needed |
| Requests | One at a time. A violation needs one grant, and other requests only prolong the waits |

The first version tracked a request per tick of age, as the old model did, and got through only three rule removals in minutes. One request was not
enough either. Letting the agent skip entries that do not concern it, and pruning states in which it enforces the last floor, brought the quick bounds
to under 3 s. These two were applied together, with three smaller reductions.

## Results

`cargo run --profile simulation -p epochwall-simulation --example check_lease_model -- --threads 4`, on a loaded 32-core machine. No row has a violation.
Eight smaller bounds, of 2,473 to 420,769 states, run in `cargo test`.

| Sets | Floors | Lease changes | Witness restarts | States | Time |
|---|---|---|---|---|---|
| {a} | 3 | 2 | 2 | 3,656,936 | 15 s |
| {a}, which an operator stops, and {b} | 1 | 1 | 1 | 9,780,227 | 34 s |
| {a}, replaced by {b} | 2 | 0 | 1 | 6,464,719 | 22 s |
| {a}, replaced by {c}, and {b} | 1 | 1 | 0 | 9,097,744 | 29 s |
| {a, b, c} | 2 | 0 | 2 | 23,799,581 | 90 s |
| {a, b, c} | 1 | 1 | 1 | 3,652,283 | 9 s |
| {a, b, c}, replaced by {b, c, d} | 1 | 0 | 0 | 9,389,749 | 25 s |

Each of 29 rules was removed in turn, and each removal has a counterexample of 7 to 18 steps. The less obvious ones:

| Removed rule | Shortest counterexample |
|---|---|
| A witness approves for a set only with the table at the set's id | A floor is fenced at the old set. The host, still building, receives the new set, whose member has a table from before the floor |
| An installation is void if the table has moved | The same, with the floor between the set's id and its entry |
| A witness refuses a stopped set | The operator attests, the member starts again, and it renews a host that has the old view, which no fence covers any more |
| The agent takes the shortest lease of its majority | One member grants the long lease and one the short. The fence hears the second and a third |

One expected rule was not needed: **ignoring replies from a set that has left the view.** A request sent before the view changed grants a lease that
counts from its sending, which the wait before retirement covers. What matters is that the agent sends no new request there. The code does both.

Outside the model: two live processes of one witness, restores, and liveness. `crates/protocol/tests/leases` runs the real components under loss,
delay, repetition, restarts and drift, and checks the same property at every millisecond.
