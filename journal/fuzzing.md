# What the fuzzers cover

## Problem

Tenants supply rule files and frames, and any host can send its relay any bytes. Release builds abort on a panic, so one bad input could stop a node.

## Runs

libFuzzer with debug assertions and overflow checks, without a sanitizer, one core per target. No run found a defect.

| Target | Seconds | Inputs |
|---|---|---|
| `rule_file`, seeded with the sample files | 330 | 316,000 |
| `rule_set` | 180 | 1.1M |
| `framing` | 180 | 17M |
| `messages` | 180 | 2.0M |
| `control_plane` | 570 | 5.0M |
| `packets` | 480 | 314,000 |

## Two targets first tested too little

A clean run says little until the corpus is shown to reach the code. Replaying the first corpora with trace output showed that `control_plane` had subscribed an agent in one of
its events, so the relay ignored nearly every report, and that TCP and UDP were not among the twelve most forwarded protocols of `packets`.

`control_plane` now starts with two subscribed hosts and a relay that has said hello: 4,116 edges became 5,501. `packets` can wrap its bytes in a valid IP header: 1,260 edges
became 1,452, and the corpus has forwarded TCP and UDP of both families.

## Limits

`packets` goes through the probe port, which needs no private interface and includes the connection table and fragment handling, but runs only 500 to 800 inputs/s. It does not cover virtio headers or the source check.
Messages from a relay to an agent, and from the leader to a relay, are fuzzed only as far as decoding. Raft's messages are not fuzzed.
