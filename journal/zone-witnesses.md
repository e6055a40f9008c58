# Zone witnesses

P1 needs the leases of an unreachable zone to end, and survival means that they do not. So survival is a choice at `store init`, and the default is unchanged: without zones in the slots,
every new field is absent and no stored or sent byte differs. [The manual](../docs/zones.md) has the behaviour.

## Rules

| Rule | Without it | Where |
|---|---|---|
| A session is bound to one zone's set and the store set. Its key is valid only there, and its fence needs only those | With "every set", one isolated zone blocks fencing everywhere. With a shared key, another zone renews a fenced host | `lease/table/zones.rs`, `fencer/set_tags.rs` |
| Changes commit, and get 504 once only isolated zones lack them | Refusing them prevents an emergency block in the other zones | `leader/zones.rs` |
| One marker replaces the zone's holders | Each pending change retains a set of hosts, and the backlog limit refuses writes | `state/zone_backlog.rs` |
| A fence names the witnesses' registrations, bars the zone's sessions, and waits the maximum lease | A witness that returns renews hosts whose VMs run elsewhere | `state/zones.rs` |
| A rejoining zone gets no floor while it advances | It loses traffic while it catches up | `fencer/floors.rs` |
| Zone slots are fixed, and a recovery fences every zone | Lost entries may have opened sessions there | `lease/table/slots.rs` |

## Decisions

- **Isolation is a log entry, and safety does not depend on when it is made.** It only moves the wait from the hosts to the backlog. A wrong isolation costs a 504, and a late one a slower answer.
- **A bit for each revision, not a range.** Changes that do not touch the zone are interleaved with blocked ones, and must be acknowledged.
- **The marker stands for the blocked changes in the index of detachments.** So address reuse and repeated deletions find the zone by the existing lookups.
- **One cumulative change ends the backlog.** A host confirms it only once no gate lags behind an earlier revision. An ordinary change would be confirmed by a host that still indexes a blocked policy.
- **Progress counts for the zone, not the host.** A host that waits for a relay or for its state shows none of its own.
- **The zone's key derives from the cluster's secret.** Every witness still holds that secret, so this separates honest witnesses only.
- **An announced set with an id above the table's revision retires without an acknowledged view** (`retire_sets` in `fencer/membership.rs`). A recovery announces one set for each zone in a single entry, and takes
  their ids from the unused ones below that entry's revision. A log with too few entries takes them from the top of the range. An announced set counts as replaced at its id, so the ordinary rule would wait for a view at a revision
  that no log reaches. No view contains an announced set, so none needs an acknowledgement. The wait of one lease remains, and so does the hold until the recovery is verified.
  The rule is not gated on zones, because the id already selects them: a default cluster announces one set, whose id is below the table's revision unless listed sets have every lower id, zero included.

## Evidence

`zone_model.rs` checks the backlog, the rejoin, the fence and a recovery together, with a counterexample for each removed rule. `lease_model.rs` has the key's rule with majorities and drift.
The slot model was not extended: it treats each slot alike, and the recovery's rule is in the zone model. The rule about floors protects P6, not P1, so only the simulation and `mutations/zones.toml` cover it.

In the model, only the bars stop an attested set from renewing again. In the code, an attested set is also retired and returns under a new id, so the two overlap.

Each of the 21 mutations fails its named test. Of 5,000 seeds of `simulate --zones`, with 3,028 zone fences, one failed: an error in the oracle of revocation records, without any zone entry in its trace.
A history check of 24 hosts with 16 faults, 11 of them of zones, had no violation.

## What remains

- The swarm does not run zone witnesses, so rejoining is not measured at scale.
- No entry adds a zone or changes its slots.
- In that check, one recovery after `kill:leader-zone` took 7.9 s, or four leases. It is not traced.
