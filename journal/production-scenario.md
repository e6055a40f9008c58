# The production scenario, and what the benchmark itself cost

The storm has one-rule changes at an even rate. Earlier runs with bursts and replacements had a p99 several times the storm's, so the storm could not be the headline.
Every timing below is from a 32-core machine at a load average of 30 to 95, and is rough.

## What the scenario contains

We have no trace of a real fleet, so the rates are estimates. [benchmarking.md](../docs/benchmarking.md#the-production-scenario) lists them.

| Question | Options | Choice |
|---|---|---|
| The fleet | Keep the storm's, so that one load serves both | A fleet of its own. At 300 hosts the storm's has no policy on fewer than 8 VMs, which a test of the widths found, and at 30,000 its largest tenant has about 2.7M rules against a quota of 2M. The storm's files stayed identical (compared at 200 hosts) |
| Which policy an edit hits | Independent of width; weighted by the root of the width; a separate share | 2% go to a log-uniform width. Independence rarely changes a policy on thousands of VMs. By estimate, the root would make those changes more work than the wide ones |
| Replacements that change nothing | Include them, as repeated runs of a tool would send | Left out: they reach no host, and would only lower the median |
| Rates above 300/s | Move changes to other tenants to stay within quota; raise the quota | Raise it. Moving them would remove the skew |
| The rare heavy events | Poisson; a fixed cycle | A fixed cycle, so that every seed has the same number of them |

At 30,000 hosts and seed 1, the schedule has 45,201 events, and 1,739 in its busiest second. Every power of two from 1 to 32,768 VMs gets at least 25 changes.
The largest tenant has 1.61M rules, and no tenant sends over 83 changes in a clock second.

The first version could delete a VM a few milliseconds after creating it. The creation then rightly failed with 409, so a created VM now lives for at least 10 s.

One effect is not realistic: agents that share a machine take turns to index the shared policy of 20,000 rules. It stays, because the same event loads the store and the relays.

## The client collapsed at 10,000 changes per second

With 1,000 hosts the stores were nearly idle (14% of a core), 66,890 of 81,312 changes failed, and the driver ran up to 16 s late. Its top symbol was `VecDeque::retain`:
hyper's pool scans all waiting requests, under its lock, whenever one stops waiting. Health probes waited in the same queue, so the client also gave up healthy nodes.

| Option | Verdict |
|---|---|
| Limit the driver's outstanding calls | A silent host would then delay unrelated changes, and the load would no longer be open-loop |
| Several pools | Divides the quadratic cost, and multiplies the handshakes |
| **At most 32 requests wait in the pool, and the rest at a semaphore** | Chosen. A request returns its permit when it has a connection |

With only that change, the same run had a p99 lag of 78 ms, and the store's own 429 became visible. On 10 hosts, where the store kept up, the driver sent 10,000 changes
per second without a failure on two cores, with a median lag of 0.45 ms. Two later runs of that kind fell behind. Nothing at this rate has been measured on an idle machine.

## The cold start

- The gates were probed only after the last VM was acknowledged, in order of host id and 512 hosts at a time. With 700 hosts on a machine, all 600,000 probes went to one or two
  machines at any moment. They now follow the load, in its shuffled order. The gain needs separate machines, and was not measured by itself.
- A wrong guess: encoding JSON. Generating and writing all 32M rules takes 28 s of user time, and the loader spreads its part over eight tasks.
- Loading the 32M rules with 24 requests in flight instead of 8 took 15 and 12 s against 17 and 28 s. Those runs differ too much among themselves, and a larger window
  also changes what the store must absorb, so it stays at 8.

## The peers

The first etcd baseline acknowledged through Raft, which no real system would. In the peers that replaced it, an edit carried its JSON line, several times our encoding,
which would have favoured us on large edits. They now carry our binary encoding. A replacement carries 256 bytes: sending its rules would put them ahead of small changes
in the floor's one stream, and it would no longer be a lower bound.
