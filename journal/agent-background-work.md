# An agent's position, threads and idle work

## Problem

In release 0.3 an update cost an agent 12 system calls and 4 wake-ups, and nine times the CPU time of a bare socket exchange. On one machine the agents' CPU time bounds
the main job. Three causes were known from a profile with switches:

- Each position went to a blocking thread, which opened, wrote and closed a file: 78% of the CPU time that 0.3 had added.
- The certificate files were checked five times a second: 45% of an idle agent's time.
- An agent had 5.4 threads in a storm and 7.3 after its start, so 10,000 agents exceeded the default `pid_max`.

## The position

It proves a [lost entry](lost-history.md). 0.3 had it in the page cache shortly after each report, and on the disk within a second. No report and no renewal may wait for the disk.

| Option | Verdict |
|---|---|
| `pwrite` on the event thread | It updates the file's time, and so waits for a stalled journal. ext4 has no buffered `RWF_NOWAIT` write. Not built |
| A shared mapping of the same file | Each write-back protects the page. The next store faults, starts a journal transaction on the event thread, and waits for a stalled or frozen disk. A second file that is never synchronized only makes that rarer: the kernel writes it back every 30 s. Not built |
| A thread with the file open, woken for each update | Three more calls and a second wake-up for each update. Kept for a host without a runtime directory, and for a change of history or era |
| `pwrite` to the runtime directory | A prototype had 5.6 calls for an update, and 70% of the CPU time |
| **A shared mapping of a file in the runtime directory** | Chosen: five stores and no call. A tmpfs has no write-back. The page is allocated by a `write`, so a full tmpfs gives an error and not SIGBUS. Two slots and a number that is stored last prevent a torn record |

The disk follows on the old schedule: at once after an idle second, and otherwise once a second. The thread that does so paces itself, so an update wakes nothing, and it exits after a second without a change.

| Failure | 0.3 | Now |
|---|---|---|
| Crash | The last position, unless the crash beat the background write | The last position. It is stored before its report |
| Power loss | All but the last second | The same |
| A crash in a container, which loses its private `/dev/shm` | As after a crash | The same: outside the initial PID namespace the default directory is not trusted, and each update wakes the thread |
| A crash, and the loss of a directory that `--runtime-directory` names | As after a crash | **As after a power loss.** That host loses its connection tables too |

The first version trusted every runtime directory, which weakened the proof for any container (`container_crash_loses_position`). The last row remains weaker, and needs a directory that is configured against the manual.
The next process now notices that loss, and from then on writes each position to the disk, so a directory can cost one last second and no more (`container_crash_loses_position --lossy-directory`).
No promise rests on that second, now that the tables which are lost with it [assume unknown rules](table-gaps.md#a-placement-of-a-running-guest): the simulation had kept every position across a power loss, and now forgets the last second's, about once in seven seeds. 3,750 seeds pass.
Every way to cover the first crash too either waits for the disk on the event thread or wakes a thread for each update. The record counts only if it continues the file on the disk, in its history and era.
So deleting that file still discards the position, and a reused inode number revives none.

## Idle work

| Work | Now |
|---|---|
| Two tasks that checked four certificate files, every 250 ms and every second | `F_NOTIFY` on their directories, and one check a minute for what that cannot see. inotify allows a user 128 instances by default, so most agents of a test fleet would have fallen back to polling |
| The wait for a first session, every 20 ms, and for a new history, every second | A watch channel |
| Timers of the runtime, which give each `epoll_wait` a timeout | The two that remain, of a minute each, use a `timerfd` |
| A second `epoll_wait` at each expiry, so that waiting messages go first | Only after an expiry that is handled late |
| Threads for the log, the session secrets and blocking work | They end 20 ms after their last job |

Watching the parent of the certificates' directory too would notice a swap of the whole directory. It was left out: a test fleet shares that directory, and each rename in it would signal every agent.

## Result

`agent_exceeds_its_call_budget` counts under `strace`, in CI: 202 updates took 205 `epoll_wait`, 205 `recvfrom`, 203 `sendto` and 29 other calls. An idle agent has two threads, and makes 9 calls a second, all for its lease and its pings.

The rest was measured without LTO on a busy shared machine, against `d521ea76`, whose agents use about 6% less CPU time than those of 0.3. Two clusters of 150 hosts ran the storm at once on the same four cores,
at about eight updates a second for each host. Figures are for one agent.

| | Before | After, with [shared policies](shared-policies.md) | Ratio |
|---|---|---|---|
| CPU time in the storm, µs/s | 2,582 | 1,576 | 0.61 |
| Of it, on other threads than the main one | 445 | 198 | |
| CPU time while idle, µs/s | 650 | 169 | 0.26 |
| Time slices of the main thread a second: storm; idle | 27.9; 11.6 | 9.6; 1.8 | |

With 750 hosts on eight cores, one run each and without shared policies, the storm took 2,146 and 1,251 µs/s (0.58). The mean of threads fell from 7.3 to 2.5 after the start, from 7.3 to 2.75 at the load's peak, and from 5.4 to 3.0 in the storm.

The repository's release profile, with LTO, took 900 µs/s in that storm and 125 while idle: about 105 µs for an update. There was no such build of the old commit to compare with.
In `production` on 400 hosts its mean of threads peaked at 3.04: an index build, or the write of another file, briefly adds one.

**The goal of 0.4 for an update is missed.** Less the idle cost, the ratio is 0.73. An update costs about 180 µs without LTO, and the roofline, a bare exchange over a socket, is 41 to 45. The profile has about 1,600 functions, and none above 3%: the kernel takes 16%, libc 13%,
tokio 9%, TLS and framing 11%, the position's thread 6%. A getter of three instructions costs as much as a decryption, so the cost is that of fetching cold code.

| Attempt | Result | Decision |
|---|---|---|
| The heap in huge pages (`glibc.malloc.hugetlb=1` with `top_pad`) | 1,460 → 1,417 µs/s, and 5.3 → 14.4 MiB | Not kept |
| `O_DIRECT` with `O_DSYNC` for the position, in a test program with 3,000 writers | 81 and 91 µs for a write, against 81 and 86 with `fdatasync` | Not kept |
| The same without the flush | 57 and 59 µs | Not kept: it would weaken the proof |
| Fewer synchronizations, on the guess that 3,000 a second delay a store node's log on the same disk | The log's `fdatasync` took 0.52 and 0.56 ms beside them, and 0.70 and 0.73 without | The guess was wrong, at least on this noisy disk |

What remains is the layout of the code. [Huge pages for it, and ordering its functions](agent-update-cost.md#code-layout), once gave 20% and 8%, and were rejected for reasons that still hold.

## Not done

A restart still opens its ports one after the other. With 320 ports, the first had no traffic for 0.12 s and the last for 0.27 s (`restart_outage_grows_with_ports --last-port`); `d521ea76` had 0.29 s.
The case's reported failure on an idle machine did not reproduce on a busy one.
