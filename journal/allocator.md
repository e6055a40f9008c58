# The allocator

## Problem

glibc's allocator took 17% of an overloaded leader's samples. A write is allocated on an API worker, and freed on the Raft thread, the apply thread or
another worker, and glibc takes an arena's lock for most of those frees.

## Options

One run each of `bench fleet --scenario production --hosts 30 --duration 6`, on four cores of a busy shared machine. Memory is the mean PSS in MiB.

| Role | glibc | mimalloc 3.3 | CPU time with mimalloc |
|---|---|---|---|
| Agent | 9.2 | 33.0 | 103% |
| Relay | 12.4 | 85.2 | 103% |
| Witness | 2.5 | 14.0 | 106% |
| Store node | 42 | 158 | 102% |

At 490 events a second no role gains anything. mimalloc asks for huge pages and gives each thread pages of its own, which is a fixed cost for each process.
10,000 agents on one machine would need 230 GiB more.

The gain appears under load. At 5,000 changes/s on ten simulated hosts, a follower, which serves no HTTP, went from 0.81 to 0.62 cores (one run each).

| Option | Verdict |
|---|---|
| mimalloc for every role | No: the table |
| mimalloc without huge pages in agents | Not built. Its option disables them for the whole process, and the datapath needs them |
| Start with glibc, switch in `main`, and test each freed pointer | Not built: a lookup in every free |
| A binary for each role | Changes the package and every script |
| **Read the subcommand at the first allocation** | Chosen. Each call tests one flag |

`store` and `bench` get mimalloc. The swarm's `GLIBC_TUNABLES` are gone with that.
