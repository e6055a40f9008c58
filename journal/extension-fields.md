# Extension fields, and a crate for each role

**Problem.** A postcard structure cannot gain a field, and release 0.3 had to talk to 0.2. So it sent a term as an effect with an impossible era, used bit 63
of an era as a tag, and stored five kinds of table record as removals of impossible keys. Nearly every fix of this release needed a new field.

| Option | Second protocol | Verdict |
|---|---|---|
| `prost` for messages, commands and records | Yes: every type twice, for as long as a node of 0.3 can run or a log of 0.3 can be read | Not chosen; measured afterwards, below |
| Fields that depend on a negotiated level | One encoding for each level. A body that is encoded once for all readers would need one for each | Not built |
| A tagged list inside each structure | It changes the bytes of 0.3, so it needs the negotiation too | Not built |
| A tagged trailer after the postcard bytes | No: without the trailer, a value is that of 0.3, byte for byte | Chosen |

## CPU time

**The trailer was chosen before this measurement,** because it needs no second protocol. `benchmarks/encoding` of commit `ef712e5d` times one host's share of a fan-out: a small update and its report,
each encoded and decoded once. It ran three times against `crates/encoding` of `ba783aec`, without LTO, on one core of an otherwise idle AMD EPYC machine.

| Encoding | ns | Bytes |
|---|---|---|
| postcard, as in 0.3 | 580, 596, 578 | 129 |
| `prost` | 608, 602, 604 | 145 |
| Extensions, none set | 771, 785, 777 | 129 |
| Extensions, one set in the report | 1,170, 1,177, 1,179 | 139 |

**By CPU time the numbers do not support the choice.** `prost` costs 4% more than postcard. Extensions cost 34% more when none is set, and twice as much when one is, as the feature level is in every report.
They save 6 to 16 bytes against `prost`. The choice rests on compatibility alone, and costs about 0.6 µs for each host of a change: 47 ms of CPU time for a change on 81,500 hosts, spread over them and their relays.
In [whole clusters](cost-of-closing-the-wrong-answers.md), with all other changes of the release, the leader and the relays used up to 4% more CPU time, and the agents 6 to 7% less.

## How it works

`Extension<T, TAG>` takes no byte of the base. A set one is in the trailer, under its tag and the number of earlier fields with that tag, so it can be nested at any depth.
Serde passes no context, so the fields are thread-local during a call. Any other serializer fails on the type instead of dropping it.

- **Wrong guess:** that 0.3 ignores trailing bytes. Its log and its takeover do, and its links close. So an ALPN suffix tells whether the peer accepts a trailer, and the sender cuts it off otherwise.
- **Rejected:** cutting the trailer off by its footer. A tenant's IPv6 set can end in any bytes, so it could have imitated one. `Encoded` keeps the base's length instead.
  The decoder uses the footer only as a guess, which the end of the base confirms. That avoids a second pass over a large body.
- A relay of 0.3 removes every extension, so `None` must be safe. The one field that read `None` as "a placement" let a revoked flow pass behind such a relay; an independent tester, a model, found that.

## Feature levels of agents

A reader skips unknown tags, so an older agent would ignore a field that restricts traffic. The level is in the session's request, and in each report, because a takeover keeps the session.
Stating it once for each link was rejected: a relay reuses a host's slot for its next process, and two processes of one host can be connected.

A write that needs a level requires it of every listed host, which suits long ids: they can reach any host. A feature of one VM should check only that VM's hosts, with `Host::get_feature_level`.

## The crates

`crates/protocol` had five jobs and 25,000 lines. `lease` needed only the witness sets and a session's terms, and the agent and the relay only a dozen types of the state. Those moved to the shared crate.
The tests of single state machines share their fixtures, so they are one crate above the five.
