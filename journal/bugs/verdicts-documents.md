# Verdicts on limits and excuses that followed a failing run, and on contradictions in the manual

By a model, from reading. Nothing here was run again.

## Limits and excuses

| Item | Verdict |
|---|---|
| A refusal says nothing about an earlier attempt | Fixed with [bug 13](bug-013-refused-write-commits-later.md): a final refusal is stored under its key |
| P6 excepted a target that lacks the source's version | Narrowed by [bug 88](bug-088-api-cutover-closes-both-gates.md). The rest is a known issue |
| "Stop every witness", and the seeds that stopped dropping witness sets unannounced | Fixed with bugs [5](bug-005-forgotten-witness-set.md) and [20](bug-020-unknown-witnesses-after-restore.md). A restore needs an attestation, and the rest is a known issue |
| The example configuration dropped store nodes as seeds | Fixed with [bug 84](bug-084-full-store-relays.md). An independent tester saw no drop at seven times the store nodes' capacity |
| The simulated operator attests in more cases | Every restore now needs that attestation, and 100,000 seeds passed at b32ef5c |
| A takeover's frame loss was published as a performance figure | Reduced, and listed as a known issue |
| P6 reports with 5,040 hosts were put down to overload | **Not reproduced** with up to 1,512 hosts on [emulated machines](../checks-on-one-machine.md). That does not explain the reports, which need separate machines |
| 33 reports of P3 and P5 with 5,040 hosts were never traced | **Not reproduced** in [those runs](../checks-on-one-machine.md), and still untraced. An independent checker's 2.29 million probes on small clusters at 10ea70b had none |
| The default lease rose to 5 s; P6 excepts probation and slow builds | See the [verdicts on leases](verdicts-leases.md) |
| A loss can go unnoticed | Narrowed by bugs 1 and 6 to a loss of which no node keeps evidence |
| The benchmark's wide changes fell from one a second to one in 5 s | **No verdict.** The old schedule was not run again |
| The judge accepts some reused revisions, and infers an unobserved recovery | Kept: each needs a restore, an identical write or a fault of the source |
| The API fuzzer excludes `revoke_certificate` | The guard is [bug 76](bug-076-change-breaks-majority.md). The exclusion stays, because the fuzzer may rightly revoke the node that it calls |
| The outage benchmark counts only the lapses after its start | Right for what it reports. Why leases had lapsed before is still unexplained |

## Contradictions

| Item | Verdict |
|---|---|
| A takeover drops nothing, and loses frames | The promise stands, and the rest is a known issue |
| `host fence` is also safe once a majority of the witnesses is stopped | False, since another set can renew the lease. Removed |
| A 4xx or 503 changed nothing, and some had | Each error that may have taken effect now has a `state`. A command that skips a write exits with 1 |
| The upgrade from 0.1 loses no packet, and traffic can stop | A cutover between the releases now waits. The other cases need a skipped step or a reboot, and the manual names them |
| Counters follow a migration, and start again | Both are true, of the API's and of the host's own. The manual now says so |
| Connections survive a crash, but not with a changed epoch | Fixed with bug 102. A full runtime directory still loses them, with a warning |
| A bulk load returns before its gates open | True, and safe: a closed gate drops |
| A suspended store serves reads, and no requests; a restore suspends for 3 s, and 5 s | The alert now says "no writes", and the time is 30 s |
| A lease needs no relay, and a host without a relay drops | Both are true: a host that misses a change must lose its lease. One whose relays have failed now gets time to reach a store node |
