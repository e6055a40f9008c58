# One failed name server kept every node from opening a link

**Found by** an independent tester, a model.

**Symptom.** With the first of two name servers down, no restarted node reconnected: a healthy host was fenced, or the store lost its majority.

**Cause.** The lookup ran under the handshake's timeout of 5 s, which is also the resolver's. Each answer was discarded, and none was cached.
A name's addresses were tried in sequence under the same timeout, so one that dropped packets hid the others.

**Fix.** One [name cache](../name-cache.md) for every role. A further address is tried after 250 ms, and one whose handshake fails is tried last the next time.

**Rejected.** A longer timeout: several callers give up earlier, and would still discard the answer.

**Tests.** The tests of `epochwall-names` and of `transport/src/destinations.rs`; the case `failed_name_server_blocks_every_new_link`.

**Cost.** While DNS is slow, a link waits 100 ms for it, and then may try an address that has just changed.
