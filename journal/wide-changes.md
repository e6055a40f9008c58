# What a wide change costs, and what it costs the others

## Where the time goes at 30,000 hosts

A temporary build logged when each relay's reports reached the leader. Over 30 wide changes, in ms after the leader applied the entry:

| | First report | Fastest machine done | Median machine | Slowest machine | Whole call |
|---|---|---|---|---|---|
| Range | 3–6 | 16–23 | 22–30 | 35–64 | 42–76 |

Two of the 36 machines were last in 19 of the 30 changes, and took twice as long as the median from their first report on. So the p99
is the CPU time of the slowest machine's 670 agents and relay: about 215 µs per agent and 80 µs in the relay, when profiled. The commit and the
client add 8 ms. The machines' kernel also runs a memory monitor, `kdamond`, which takes a whole core for seconds at a time; it was left alone.

## The agent's share

Separate runs differ by 10% with nothing changed. So variants ran at once, dealt over the 833 agents of one machine, and each row is the
median CPU time per wide change in two such runs.

| Variant | µs | MiB per agent | Decision |
|---|---|---|---|
| Reference | 165, 165 | 4.3 | |
| One `malloc` arena, no trimming | 156, 163 | 4.3 | No gain |
| Code in huge pages, shared through `tmpfs` | 158, 158 | 4.7 | Not kept: 4%, and `ext4` would not map it |
| Heap in huge pages, one arena | 145, 143 | 5.2 | See below |
| Both | 137, 133 | 5.5 | |

The guess was that TLB misses under nested paging dominate. They are at most a fifth. A call graph showed the largest part that no
change waits for: copying the rule set, at 14%. An agent needs its rules only to rebuild an index, so it now patches the index at once and the
rules at its next timer. In two later runs:

| Variant | µs | Decision |
|---|---|---|
| Reference | 185, 181 | |
| Deferred rule edits; the figure includes the deferred work | 173, 168 | Kept |
| With the heap in huge pages too | 166, 161 | Not kept: 4% for 1.2 MiB and `unsafe` calls into glibc |

What remains is flat: a third is the kernel's wake-up, read and write, and no function of ours exceeds 2%.

Scheduling does not help either. Agents in `SCHED_BATCH`, at `nice 10` or in `SCHED_IDLE` left the wide median at 28 to 33 ms, and a 100 µs
EEVDF slice for stores and relays left the narrow p99 within its noise.

## Reports travel together

A narrow change has 45 VMs on average, so about two hosts per relay, and each report was a message of its own. At 300 changes/s that is two thirds of the
leader's budget of 20,000 messages per second. A relay now holds a report until the other hosts of the same change have reported, or until its
next 5 ms tick. With the deferred edits, the narrow p99 at 30,000 hosts went from 41–50 ms to 24–28, but on another cluster with a faster network: the
previous figures on a network like it were 27 to 32.

## The pacing window

2,500 hosts and 3 relays on one 8-core machine, 100 changes/s, four machines, runs of 20 s in rotation. Each cell is the median of the runs.

| Window per relay | Runs | Narrow p99 | Wide p50 |
|---|---|---|---|
| Idle round trip / 10 µs, which came to 36–71 | 6 | 51 | 84 |
| 16 | 7 | 31 | 94 |
| 8 | 7 | 24 | 92 |
| Shrinks, down to 8, while updates take over twice the idle round trip | 12, afterwards | 35 | 84 |

A fixed window is no option: 16 updates per 3 ms round trip would make a wide change take 150 ms on a real network. The earlier window assumed
that hosts answer 100,000 updates per second if they answer one quickly, which holds only if they do not share cores or a link. TCP Vegas's rule,
a fixed number of queued updates, was rejected on paper: on a jittery network it takes the jitter for a queue and closes the window.

That minimum looked free there, and was a regression at 30,000 hosts. The relays switched variant every 4 s within one run, so that all four
saw the same machines, several of which lost half of their CPU time to other tenants. 16 wide changes each:

| Window | Narrow p99 | Wide p50 | Wide maximum |
|---|---|---|---|
| Shrinks to 8 | 34 | 76 | 235 |
| **Shrinks to 24** | 36 | 60 | 94 |
| Idle round trip / 10 µs | 32 | 60 | 114 |
| Unlimited | 38 | 60 | 157 |

A stalled core traps the few updates that a small window allows. Changes on fewer than 64 hosts of a relay are no longer paced, so that a small window never slows them.

## Against the release, on noisy machines

The same 40 machines, of which nine lost 20% to 47% of their CPU time to other tenants, in this order. p50 / p99 in ms:

| Build | Narrow | Wide |
|---|---|---|
| `4a6a1f7` | 11 / 51, 12 / 36, 12 / 38 | 90 / 199, 80 / 206, 78 / 196 |
| `d25110f` | 24 / 55, 22 / 43 | 72 / 148, 70 / 169 |
| `4a6a1f7` | 22 / 39, 19 / 34 | 77 / 142, 79 / 149 |

The narrow median doubled with the same binary, so only neighbouring rows compare. The narrow p99 is about a quarter lower. The wide change
gained nothing here, and its median is about 10% higher, which may be the price of the smaller window.

## One slow machine decides

With cheaper agents and relays, a trace of 25 wide changes gave each machine's time from its first update to its last report. The medians were 18 to 29 ms on 25 machines,
34 to 47 on ten, and 60 on the slowest, which had lost a quarter of its time to other tenants. A third of those changes ran beside spinners
([relay-threads.md](relay-threads.md)); without them the best machines took 13 to 20 ms. On another cluster, replacing one machine that lost 54% took the wide p50 from
174 and 195 ms to 78 and 75, and the narrow p99 from 91 and 125 to 37 and 32.

So the same code gains more on one quiet machine: at 10,000 hosts, the narrow p99 went from 22 ms to 9–13 and the wide p99 from 76 to 56–60. Figures of different hours do not compare:
the release that gave 22 and 76 had given 32–40 and 107–136 earlier that day.
