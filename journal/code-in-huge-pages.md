# The code stays in small pages

## Problem

On one machine, both the wide p50 and the narrow p99 are the hosts of a change times the CPU time of one update: the slowest narrow changes have hundreds of hosts, or meet a wide one.
An update cost an agent about 160 µs without LTO. The roofline is the kernel's part, 28% or 45 µs, which is also what a bare exchange over a socket costs.

| Part of an agent's samples in the storm | Share |
|---|---|
| Kernel | 28% |
| `malloc` and `free`; the rest of libc | 12%; 5% |
| The state machine, messages and leases | 18% |
| Rules, the index and the gates | 13% |
| TLS and framing | 9% |
| tokio and the standard library | 12% |

About 300 functions run once each, and even one of three instructions costs 0.4 µs. So the time is that of misses, and no function is worth tuning.

## Options

Local runs without LTO on a busy shared Intel machine, with the variants dealt at random over the agents of one cluster. Each variant with its own executable had a copy of its own.
The figure is an agent's CPU time in µs/s, idle work included, with its standard error. The last two columns are adjusted for each agent's number of wake-ups. Only figures of one column compare.

| Variant | `storm`, 1,000 hosts | `storm`, 480 hosts | `production --edits-only`, 800 hosts | Decision |
|---|---|---|---|---|
| Small pages | 2,202 ± 55 | 2,556 ± 15 | | |
| Code and constants in huge pages | 1,968 ± 51 | 2,253 ± 12 | 2,823 ± 32 | 11% to 12% here; see below |
| Also direct calls instead of calls through the GOT | | 2,095 ± 13 | | A further 7%; see below |
| Huge pages, and no address randomization, so that all agents share branch targets | 1,845 ± 42 | | 2,831 ± 42 | No: unsafe, and no host has several agents |
| Huge pages for the heap too | | | 2,655 ± 35 | No: 6% for 2.6 times the memory |
| A thread cache of 100 blocks of each size; of one | | | 2,833 ± 39; 2,784 ± 31 | No gain. The misses in `malloc` are the first use of the block |
| The heap is never trimmed | | | 2,755 ± 30 | No clear gain |

In commit 06133de1, the linker aligns the code to 2 MiB, and an aligned section pads its end, where `ring` and the standard library are. A thread that ends at once calls `MADV_COLLAPSE`, which took 86 ms for the first process
and 3 to 7 ms for a later one. The pages belong to the page cache, so a process gains no memory of its own. On a kernel or file system without huge pages for files, the call fails and nothing changes.

It costs 9 of the 28 random bits of the executable's address, for which [an earlier entry](agent-update-cost.md#after-sets-and-direct-renewals) had rejected it. **It was removed again,** because the gain did not
appear on an idle machine with 32 AMD EPYC cores. In the storm on 3,000 hosts, the agents took 3.36, 3.21 and 3.35 cores without it and 3.27, 3.51 and 3.28 with it, and the relays 1.05, 1.01 and 1.07 against 1.03, 1.13 and 1.04.
Those runs also [spread the position writes](position-spreading.md), which adds some wake-ups, and did not record whether the kernel had granted the pages.

## Direct calls

rustc calls a function of another codegen unit through the GOT, whose pages are private to each process and so always cold. The row above rewrote the 320,000 such instructions in a built executable, as a linker would.
`-C relro-level=partial -C link-arg=-Wl,-z,now` makes rustc emit direct calls and keeps the GOT read-only, but leaves those inside the standard library. LTO removes many of these calls anyway, and the gain beside it
was not measured, so the build does not use the flags.
