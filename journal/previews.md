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

Local medians of five calls in ms, from `scripts/benchmark_live_state.py` on 3 or 4 cores of a busy machine, built without link-time optimization. The CLI's include its start.

| | 100 VMs of 1,000 connections, 100 rules | The same, with 2,000,000 more VMs in the store | 2 VMs of 259,000 connections, 99,000 rules |
|---|---|---|---|
| A page of 1,000 connections: API, CLI | 12, 22 | 10, 18 | 21, 17 |
| `vm connections --all --json` | 17 | 18 | 1,508 |
| Rule hits: API, CLI | 2, 11 | 1, 12 | 26, 38 |
| `vm reach` | 11 | 11 | 73 |
| The preview of a two-rule patch, through the API | 162 | 137 | 121 |
| `policy apply --dry-run --connections` that replaces every rule | 77 | 66 | 839 |
| Another tenant's change on the same host, p50 and maximum: without queries | 4.8, 12 | 4.8, 11 | 4.2, 14 |
| The same during the API's previews | 4.7, 53 | 4.6, 49 | 4.7, 13 |

The maximum of about 50 ms comes with answers of 10,000 samples, while the store, five agents and the client share those cores. Its cause was not isolated.
