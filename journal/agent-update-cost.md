# The CPU time of one update in an agent

## Problem

A wide change takes as long as the slowest machine's agents need CPU time for it ([wide-changes.md](wide-changes.md)). An agent sleeps
between updates, so its cost is cache and TLB misses. The goal was to halve the user-space part. It was missed: the wake-up for an
update became 12% to 14% cheaper, and the change that triggers an index rebuild is no longer an outlier.

## Method

One cluster of 800 agents on 12 cores, which compilers kept saturated. The agents were restarted with the variants dealt over them at
random, and one rule of the 800-rule policy on 1,334 VMs was added or removed repeatedly. Figures are µs of process CPU time:

- **Wake-up**: from just before the call until 10 ms after its answer. The median per agent, averaged over the agents that have the
  policy. Its standard error is 0.3 to 1.3.
- **Total**: everything per change, deferred work included, less the idle cost.
- **Idle**: per second without changes.

Only figures of one run compare. Besides the load, the number of binaries matters, because agents share code in the caches: the same
binary measured 183 as one of five and 113 as one of two. A run that gave one binary three fifths of the agents showed a false gain of 10%.
Most variants were built as a binary with only the `agent` command, which is 2% faster than the whole one.

## Where the time went

An update makes three system calls: `epoll_wait`, `recvfrom` and `sendto`. Idle workers are neither woken nor waited for. Percent of
the samples at four changes per second, renewals included:

| Part | Share |
|---|---|
| `sendto`, with the receiver's half of TCP | 18 |
| Context switch, `epoll_wait`, `recvfrom` | 24 |
| rustls, framing and encoding | 14 |
| tokio | 9 |
| Rule versions and gates in the state machine | 10 |
| Publishing the gates | 7 |
| Patching the index | 7 |
| Decoding | 3 |
| Deferred rule edits | 2 |

So the agent's own crates were under a third, which is half of the user-space part.

## Options

Each row adds to the one above it, in one run with five binaries.

| Variant | Wake-up | Total | Idle | Slowest of 220 changes | Decision |
|---|---|---|---|---|---|
| Reference | 183 | 188 | 350 | 843 | |
| Timer on a `timerfd` | 175 | 186 | 269 | 824 | Kept |
| Indexes replaced in place | 159 | 170 | 273 | 800 | Kept |
| Lineage as linked lists; patched blocks copied once | 162 | 173 | 266 | 827 | See below |
| Rebuilds at the timer; one `Arc` less per index | 159 | 171 | 269 | 309 | Kept |

The slowest change is the mean over all agents, including the fifth that lack the policy.

- **Timer.** With a tokio timer pending, every `epoll_wait` has a timeout, so the kernel starts and cancels a timer for each update. The
  timer wheel also woke the agent a second time for each deadline: three wake-ups per renewal instead of two.
- **In-place replacement.** A change rebuilt each affected VM's rule version and gate from all of its policies: a map lookup and two
  reference counts per policy, and four allocations per VM. Now a VM that waits for nothing gets one index replaced. Every other VM takes the
  general path, and so does one whose update has a policy without an index. Each snapshot holds its gates by value, and a change is applied to both.
- **Rebuilds.** All hosts of a policy have the same index, so all asked for a rebuild after the same edit, once in those 220
  changes. That change cost more than four times the usual. The rebuild now waits for the renewal timer, or for 16 changed rules, which is
  far from the limits at which a patch fails. The remaining 309 is probably the agents whose timer fell into the measured interval.
- **Classifier.** Both changes together measured slightly worse than nothing. The lineage's 16 reference counts per patch had looked like the
  ideal target, but the lists measured 102.7 against the vector's 103.2, and were removed; `0c962b9` has them. The single copy of the patched
  blocks stayed, without a measurable gain.

Later pairs:

| Variant | Wake-up | Total | Decision |
|---|---|---|---|
| The inactive snapshot is changed at the next renewal, where the old index is freed | 101.6 → 97.6 | 125 → 132 | Kept: the added time is outside the wait for the change |
| Small messages framed on the stack, receive buffer reused, no `Bytes` | 105.9 → 103.4 | 120 → 118 | Not kept: a second send path for 2% |
| `glibc.malloc.mxfast=0`, against `malloc_consolidate` | 129.9 → 129.3 | 133 → 135 | No gain |

## Result

The whole binary before and after, with one change every 1.1 s:

| Run | Wake-up | Total | Idle |
|---|---|---|---|
| 1 | 109 → 96 | 142 → 140 | 215 → 170 |
| 2 | 105 → 92 | 111 → 113 | 211 → 170 |
| 3 | 108 → 94 | 128 → 122 | 204 → 164 |

The total did not fall at this rate, because deferred work finds the caches cold a second time. Anonymous memory went from 4.36 to 4.43 MiB,
which is within the spread between groups with one binary.

At 150 updates per second to one policy on each host, the total per update went from 101 to 95 and from 98 to 91, rebuilds included.
On shared cores the caches are as cold at that rate as at one update per second.

The packet rate is unchanged. Separate runs of `bench pipeline --scenario steady` ranged from 13 to 22 million packets per second with either
binary, so both ran at once with their workers on one core. In six such pairs the new one had 98% to 106% of the old one's rate.

## Code layout

The sensitivity to the number of binaries showed that instruction misses matter. About 190 functions of the 22 MB of code run for an
update. Each row is a run of its own, on the final code, and only the first became the default:

| Build | Wake-up | Idle | Cost |
|---|---|---|---|
| `codegen-units = 1` | 108.5 → 101.8 | 203 → 192 | 4.5 minutes on 8 shared cores, half of it in the last crate. The binary shrinks from 27 to 22 MB |
| Fat LTO and one codegen unit in the last step, agent-only binary | 102.7 → 94.3 | 200 → 192 | The last step runs on one core |
| lld's `--symbol-ordering-file`, with the functions that `perf` sampled | 111.2 → 102.4 | 185 → 168 | Names carry hashes, so every build needs a new profile |
| A linker script with those names as patterns without the hashes | 111.2 → 107.7 | 185 → 173 | A list to maintain. Patterns match every instance of a generic function: 430 KB |

In the storm at 10,000 hosts on an idle machine, one codegen unit gave a wide p50 of 55 and 57 ms against 65 and 62, and a narrow p50 of 3.0 and 2.8
against 3.4 and 3.3. The build takes 3.5 minutes on 32 cores instead of 1.1. With 16 units in the last crate only, it is a minute shorter, and gave 59 and 3.4.

## Not built

- A thread that blocks in `recv` on the primary link would remove `epoll_wait` and tokio from the path, an estimated 12%. It costs a thread
  per link, and the transport would need a second way to read.
- A TLS record layer of our own over the keys that rustls extracts would save an estimated 6%. It would be security code that a library already has.

## After sets and direct renewals

With 4,000 agents on 14 cores, a wide edit cost an agent 147 µs against 118 in 0.1. About 13 of the difference are renewals, which are now datagrams to two witnesses, and the rest is spread over
the lookups of dependencies, at under 4 µs each.

On a kernel whose ext4 has large folios, linking with 2 MiB segments and `MADV_HUGEPAGE` maps the code with huge pages. That gave 116 and 114 µs against 140 and 149, and a wide median of 30 and 29 ms against 34 and 36.
Store nodes, relays and narrow changes gained nothing. It was not kept: it costs nine bits of address randomization in a process that parses hostile packets, and saves a real host 25 µs.
