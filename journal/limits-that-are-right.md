# Known issues that are limits

Five known issues were moved to the manual's limits. Three of them expect something that no design can give, and their cases assert the safe behaviour.
An independent reader, a model, found that the other two are fixes that were not built: the replaced serial, and the busy port's losses in a takeover. They are known issues again, with their earlier cases.
The other three had become exceptions in the promises, which was no fix either. They are known issues again too, and the promises have the wording of 0.3.
The arguments about the store compare two executions that the deciding node cannot tell apart, of which one forbids the expected behaviour.

## An uncommitted revocation blocks an election

Voter A's log ends with the revocation of voter B's certificate, and voter C is down. In one execution C lacks the entry. In the other, C stored it, so it was committed and confirmed before the crash.
A's disk is the same in both, since the commit index is not durable, and B's word counts for nothing if its key is stolen. A majority of A and B would let a revoked key vote, and hold the only other copy of later writes.
So A waits. One revoked and one dead voter are two failures of three. The case asserts that no write succeeds, and that writes succeed once C returns.

**A second entry was built, and failed.** The answer waited for a `ConfirmRevocation`, and a restarted voter honoured only that entry. A and B then elected a leader, and in the first run a write succeeded after 0.4 s.
In the second, none did in 20 s. The logs of that run were not kept, but the design explains it: the election commits the revocation, A applies it, and B is cut off after all. A first entry that lapses unless the second follows
only moves the same crash to the second entry. Whichever entry is the last, A cannot know whether it was answered. The change was dropped.

## A host whose old serial is revoked stops in a relay outage

The store's record names serial S, which is revoked. The host reaches only the witnesses, and states a new serial under its session's key. In one execution it has rotated. In the other, a thief of S's key holds that session and
states the same. Only a TLS handshake proves a certificate, and none can take place. Believing the statement would let any revoked host forward for as long as it avoids the relays.
A signature by the new key, passed through the witnesses, would tell the two apart, so this is right for the evidence that leases carry and not for every protocol. It was not built: the operator's rule, to revoke a replaced serial once it is no longer listed, avoids the state.
So it stays a known issue, and `--replaced` is expected to fail. With `--restart-relays`, the case asserts that the host stops, and that it forwards again once a relay returns.

## A late host stops a restored store

A restored store has served, and then a host shows a position of a history with a greater id. In one execution a wrong clock made an earlier restore's id too great. In the other, a later restore has replaced this store, which must stop or break P3.
The positions are the same. An attestation cannot help either: this store has issued epochs that are lower than the host's, so an order of the two histories no longer exists. The case asserts that the store stops, offers no attestation and acknowledges no write.

## Two overflows during a takeover

P3 lets one process forward at a time, so between the predecessor's suspension and the successor's start none does. The kernel may stop either process for any time in that interval, and may keep a worker off a shared CPU for any time outside it.
A ring of N descriptors at rate R is full after N/R, and then its sender discards. [Bug 110](bugs/bug-110-takeover-loses-frames.md) has the attempts to shorten both stalls; letting the predecessor buffer past the commit point did not measurably lower the losses.
What the agent can guarantee is that every frame which a ring has accepted arrives, once. `slow_takeover_overflows_ring --delay-messages` and `takeover_delivers_accepted_frames` assert that.
Only the first stall is inevitable. The takeover's own threads cause the second, so `takeover_loses_frames_on_busy_port` stays an expected failure. `slow_takeover_overflows_ring` without its option still requires that no frame finds the ring full during a pause of 1.2 s.
