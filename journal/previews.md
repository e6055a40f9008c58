# Lists of connections, and previews

**Problem.** Before a change, an operator wants to know which live connections it would cut. The answer must not delay a real change, and must not read as "nothing" when a host is silent.

| Option | Outcome |
|---|---|
| Stage the change through the log and the relays, as for a large policy | Rejected. It would share the effect chain with real changes, so a wide preview could delay them until floors close gates |
| Fetch the tables, and judge them on the leader | Rejected. A full table is megabytes per VM, and the leader would need a second implementation of the filter's treatment of entries |
| Send the delta to each host over the [query link](drop-queries.md), and judge a copy of the table there | **Chosen** |

The host patches the gate's index, which shares most of its memory, and calls the filter's own `classify` for both gates. The same function serves the flow log's scan and the list of connections.
It copies 1,024 entries per hold of the table's lock. Everything else runs on a thread of the lowest priority that holds no lock, so that it cannot invert priorities.

The delta is valid for one version of the policy. The leader asks for gates of at least the VM's current version, and reads the policy's version again after the answers.
If that is unchanged, every gate had exactly that version; otherwise it repeats the preview.

An entry keeps its index for life, so a page's cursor is an index and the table's random id. No snapshot is held between pages.

**Evidence.** A property test compares the preview with the packets' verdicts after the real change, under random tiers, sets, gaps, stateless rules and observe mode.
`epochwall check` asks for lists and previews under faults, and requires a complete answer to have each connection whose reply passed afterwards.
The simulation has neither: they change no state, and use no message of the protocol between stores, relays and agents.

## Times

Local medians of 20 calls in ms, from `scripts/benchmark_live_state.py` on 3 cores of a busy machine, built without link-time optimization. The CLI's include its start.

| | 100 VMs of 1,000 connections, 100 rules | 2 VMs of 256,000 connections, 99,000 rules |
|---|---|---|
| A page of 1,000 connections: API, CLI | 5, 25 | 6, 18 |
| `vm connections --all --json` | 25 | 1,297 |
| Rule hits: API, CLI | 1, 18 | 23, 21 |
| Reachability: API, CLI | 1, 14 | 33, 52 |
| The preview of a two-rule patch, through the API | 60 | 106 |
| `policy apply --dry-run --connections` that replaces every rule | 111 | 585 |
| Another tenant's change on the same host, p50 and p99: without queries | 5.2, 14 | 4.2, 13 |
| The same during the API's previews | 5.1, 15 | 3.1, 10 |
| The same during `vm connections --all`, whose process shares those cores | 6.9, 16 | 4.0, 61 |

With 2,000,000 more VMs in the store, no call of the first column was slower beyond the noise.
