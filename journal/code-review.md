# Code reviews

## Before the first release

The review read the rule-change path (API, store, replicated state, leader, relay, agent) line by line, searched the whole
tree for repeated and unused code, and ran the manual's commands on a fresh clone. Of the other crates it read only what
a finding led to.

### Defects

It found no wrong verdict, no read of another tenant's data, and no panic that a client can cause. Four of the five defects
have one cause: a caller could use a shared resource that no limit charged to it.

| Defect | Evidence | Fix |
|---|---|---|
| A rollback is a 20-byte request, but every replica rewrites the policy while it applies nothing else. One tenant within its write rate stalled all others | Measured, below | The policy's history is charged to the tenant's upload rate |
| An emptied policy counted no rules, while its history kept all of them. At the default quota that is 10,000 policies of 100,000 rules, at 31 bytes each: over 30 GB on every store node and relay | Computed; the new test shows the refusal | Growth is refused once the rules, plus those dropped by each policy's last edit, exceed twice the quota |
| Any connection with a valid token was exempt from eviction, so one tenant's idle connections locked everyone out of a node | A test with a limit of 64 connections failed, and passes now | A tenant protects a sixteenth of the limit; the rest of its connections can be evicted |
| Replies to `Fetch` waited in the relay's shared, unbounded outbox. One agent that repeats the request would delay every other host's lease | From reading; [floods](agent-floods.md) were tested later | The asking link's task encodes the reply and then yields, so the flood slows that link |
| `remove-voter` of the leader followed by `transfer-leadership`, as in the manual, ended with 504 although the transfer succeeded. A removed leader never hears of its successor | 8 of 8 runs failed; 0 of 8 now | A removed leader refuses the call, and the client's failover reaches the successor |

#### Rollbacks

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

### Formats

Only the log and the snapshots had golden files. The agent, leader and witness services and the saved agent now have them,
and the handoff, takeover and connection table formats are compared with literal bytes. The tests also fail when a message enum gains a
variant, which leaves the old bytes unchanged but breaks an older peer.

### Structure

- A rule change passes through the crates in the order of `docs/architecture.md`, and only its reports travel back.
  Each runtime crate passes events to one state machine and carries out its actions.
- No source file exceeds 400 lines. Of 67 pairs of similar passages, five are identical text; none is repeated logic.
- Removed: two unused transport methods and three unused dependencies. Nine version requirements moved to the workspace.
- Twelve tests have no `assert`. Each fails through `unwrap`, a library's suite, or the simulation's oracle and timeouts.
- The OpenAPI check's instructions installed unpinned tools into the system's Python. They now use a virtual environment.

### The manual's commands

A later pass ran the manual's commands on a fresh clone, including the libvirt recipe and, under systemd in a QEMU guest, the
whole operations guide. Two failed.

| Command | Cause | Fix |
|---|---|---|
| A restore, then `systemctl start epochwall-store` | `store init` ran as root in an emptied directory of the user `epochwall`. The first installation works because systemd changes ownership recursively, but only if the directory's own is wrong. The unit restarted 90 times in under two minutes | `store init` gives its new files to the directory's owner. Telling operators to delete the directory was rejected, because it may be a mount point |
| `link_benchmark` | It allowed 20 attempts per link. Since a listener closes the connections beyond its queue, the mean is 7 to 13 retries on a busy machine. A panic from dropping a runtime in a task hid the error | It retries until a timeout |

The libvirt recipe worked unchanged: one TCP connection survived four migrations, with a longest round trip of 0.9 s at a load
average above 100, and a denied port stayed closed.

That pass had adapted about ten commands and omitted the cloud exports. The next one extracted every code block and every command in the
text, and changed the environment instead of the commands: a network namespace with the example's name and address for each machine, systemd 252
as PID 1 on eleven of them, and the real `aws` and `openstack` clients against moto and a Neutron mock. No cloud account was used.

| Finding | Fix |
|---|---|
| With `EPOCHWALL_TOKEN` exported, `--token-file alice.token` was ignored, so the command ran as the operator. clap gives a flag and its variable the same rank, and the token ranked above the file | Either flag overrides both variables |
| `[{id: a, …}]` on standard input was refused as invalid JSON, although the same text in a `.yaml` file is valid | Text is JSON only if its first key is quoted |
| `check_mutations.py --rule` with words that match no rule ran only the control, and succeeded | It fails |
| The same script started eight workers on any machine. At a quarter of a CPU each, the control's seeds approach the 900 s timeout | At most one worker per CPU |
| Examples pinned CPUs 2 to 16, or needed 49 machines | The CPUs are parameters, and the guide's plan has 200 hosts on ten machines |
| The second import example omitted `--tenant`, so it would have created new policies instead of changing the first import's | Added |
| The installation guide omitted `metrics-listen`, whose example address does not exist on a real machine, and used the token on a machine that it was never copied to | Added |
| The local API refuses a body without `Content-Type`, unlike the cluster's API | Documented |

## Left

- An agent with a valid certificate can open sessions, one log entry each, and send 4 MiB reports, as fast as it likes.
  Revoking its certificate is the only remedy.
- The idempotency keys are one queue for all callers, so a busy tenant shortens the time for which others' keys are kept.
- `Change` and `Problem` repeat five field declarations, and the local API has its own `GrantState`. Both keep the public
  types independent, so they stay.
- Many methods are a bare verb (`send`, `apply`, `run`) whose noun is the receiver, as is usual in Rust.
- The "Performance" sections were measured on a loaded machine, and say so. The review checked that their commands run,
  not their figures.

## The changes after 0.1.0

The review read the product code that changed between commits `d25110f` and `ca4cd4d`, and most of the changed tests and benchmarks. It
looked first for wrong verdicts, lost connections and stored data that no longer opens. Reading found no wrong verdict. The relay's
[rate limit](agent-floods.md) and the [retained keys](api-idempotency.md) now address the first two items under "Left" above.

| Defect | Evidence | Fix |
|---|---|---|
| A source retried an aborted migration's handoff for 10 s. Each attempt exported the live table, and so consumed changes that the next migration needed | Two lost connections in the history check, traced by reading. The defect is also in 0.1.0 | The VM's next transfer [cancels the previous one](cutover-gap.md) |
| During an upgrade, one write with `Epochwall-After` to an upgraded leader stops every older store node and relay | Run, below | Upgraded nodes link with version 2 of the leader service. While any link is at version 1, the leader answers 424 instead of appending such an entry |
| The manual gave no order for an upgrade and listed store nodes first, although an older relay cannot load a snapshot of version 2 | From reading | Relays come first |
| One mutation's pattern no longer matched its source, so `check_mutations.py` checked nothing and exited | Every pattern was compared with its file | The pattern is corrected |
| The scan of first packets reads source ports, and four scenarios of `bench pipeline` change only rules whose source ports exclude all traffic. The manual did not say so, and `wide-changes` read like a worst case at 92% | `shared-replacements`, the real worst case, has 72% | The manual says which scenarios match no connection |
| The changelog lacked the takeover's refusal, the 429 for a paced write, the history check's new faults and the changes to the Rust libraries | From reading | Listed |
| Nothing called or tested the classifier's public `classify_batch` | A search for callers | It has a test |

Of the changes' four pairs of similar passages, none is repeated logic. No source file exceeds 400 lines.

### Upgrade from 0.1.0

The golden files pin each format, but no test runs two releases together. So a cluster of three store nodes, one relay and two hosts was
started with a build of `d25110f`. One agent was upgraded by a takeover, and then each other node by a restart. After each restart a rule
change was enforced and a VM migrated. All succeeded, and the policy's history
and the VM survived a restart of the whole cluster. The run sent no packets.

In a second cluster only the leader was upgraded, and it got one write whose predecessor did not exist. It answered 424, and the other two store
nodes and the relay exited at the entry. Started from the new binary, they applied it, and the next write succeeded. Any tenant can do
this, for as long as an upgrade lasts.

| Option | Why not |
|---|---|
| Append the predecessor, which an older decoder ignores | Older replicas would apply a write that newer ones refuse |
| Let only the leader check the order | The order would not survive a leader change |
| Refuse the header until every node has reported a release that knows it | This is the right fix. No message carries a node's release, so it needs new Raft and relay messages |

### Left

- The version gate above. Every later addition to the log's format will need it.
- Nothing in `cargo test` compares the mutations' patterns with the source, so an edit breaks one unnoticed until the script runs.

## The changes for latency and recovery

The review read the product code that changed between commits `48be42e` and `e37bc36`. It found no wrong verdict, stale rule or diverging replica.

| Defect | Evidence | Fix |
|---|---|---|
| A link's flush task ran on the runtime that polls its socket. With the [relay's workers](relay-threads.md), one thread of a four-core relay therefore encrypted every fetched policy, while a host closes its gates after 2.5 s without it | Measured, below | The main runtime runs the flush task |
| An agent whose search ended with a link that then closed made attempts without the limit of eight | `attempts_stay_limited_after_a_search_ends_with_a_link_that_closes` failed | The limit applies in every state |
| With a client of its own, the fault injector no longer noticed a load client that stayed stalled after a fault. Only the next fault that requires progress, or the end of the run, would | From reading | The load's client must also answer within the same timeout. The reported recovery time excludes that wait |
| The manual's remedy for an exposed relay key was to restart some relays, which can then copy a forged replica from the others | From reading | Stop all before starting any |
| No test covered a relay that fails while it sends its replica | The history check's state is too small to keep a store node busy | Added; it passed unchanged |

### Large policies on one thread

120 hosts shared one policy, and each `PUT` replaced its 20,000 rules. The relay had `--threads 4`. The build had the development profile, and all nodes shared eight
cores. The figures are CPU time per host, over three rounds of three replacements.

| Flush task on | The reading worker | Each thread of the main runtime |
|---|---|---|
| The reading worker | 1.14 to 1.22 ms | Up to 0.07 ms |
| The main runtime | 0.35 to 0.38 ms | 0.09 to 0.15 ms |

Extrapolated to 1,000 hosts and the limit of 100,000 rules, that is 6 s against 1.8 s. The reader still encodes each reply and writes its first 64 KiB. Moving that too
would let a link be read ahead of its replies, which the limit of 32 MiB unsent relies on not happening. A cold start, whose policies are mostly smaller, therefore stays on the readers.

### Mixed releases

A cluster of three store nodes, four relays and twelve hosts was started with a build from before `48be42e`. Six agents were upgraded. Under `check --cluster --expect-no-drops`, two relays and one
store node followed, an older relay restarted, and the leadership moved to the upgraded node and back. Meanwhile 600 random patches went to one policy, including empty
and invalid ones. 49,657 probes showed no violation, and the three store nodes' backups were identical byte for byte.

### Changed checks

`check_ports.py` now gives each datagram its own payload. It is as strict as before: each call still waits at least 0.3 s for its datagram, and a late one from an
earlier call can no longer satisfy a step that expects delivery.

### Suspicions that were wrong

| Suspicion | Why not |
|---|---|
| An in-place replacement misses the second occurrence of a policy in a VM | The state refuses a repeated policy, across both lists |
| `store_vm` counts the attachments of a VM that it then removes | A deleted VM has no policies |
| Releases cut chunks differently, and so retain different histories | Sizes count record bytes, not chunks |
| A replica from a relay is older than the host table, so a cached host index is out of range | `get_session_id` checks the range, and a subscription waits for its revision |
| Replacing an expired deadline loses the timer's edge | The new deadline has an edge of its own, and an unchanged one is not set again |

## The design review's last items

| Item | Decision |
|---|---|
| About 400 lossy casts, tests included | The three lints are on. `try_from().expect()` would turn a wrong guess about a bound into an abort, and add branches to the packet path. The `az` crate asserts in tests and simulations, and compiles to `as` in a release. Deliberate truncations say `wrapping_as`, and durations saturate. Casts of floats and in constants have an `expect` each. Reading the sites and running the tests with the assertions found no truncation that an input can reach |
| Two rate limiters | Both were the generic cell rate algorithm. `pacing` has one, which takes the time as an argument. `governor` counts cells against a fixed quota, but a tenant's rate can change at any request, and some costs are charged afterwards |
| Three exponential delays | `pacing` has the formula and the jitter. A link's reconnection now waits a third to all of its ceiling, as an agent's did, instead of half to all |
| The authority inside `transport` | It and its command are the crate `authority`. The renewal issuer stays, because a store node signs with it while it runs |
| Running `ip` and `tc` | Stays. `netlink-packet-route` 1.0 has no attributes for a classic BPF program, so they would be encoded by hand. Listing links alone would keep iproute2 and add the library |
| Lease timing in seven files | `lease/timing.rs`, with the relations as compile-time assertions |
| `KeyMap` | Stays, at 35 lines. With 500,000 keys and 32-byte values, `imbl::HashMap` took 1.9 to 2.6 µs per request against 0.5 to 1.3, and 79 MB against 57 MB, in three alternating runs on a loaded machine |
