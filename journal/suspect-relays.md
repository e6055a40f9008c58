# When every relay is suspect

`history_load.py --seed 7101` once reported a closed gate on an overloaded machine. The host was cut off from the dedicated relays, and its primary alternated between one of those and a store node's relay.

A host below its floor suspects each link that brings nothing within 250 ms, for 5 s. On a slow machine that includes the healthy links that it has just opened. All links then counted as equally bad, with two results:

- The best-ranked one became the primary again, which was the dead relay. The store node's relay was told that it is secondary, so the leader sent each new effect to the dead one first.
- A refused or prepared fetch avoids the link in use, so it went to the dead relay, and stayed there because no other link was better. The suspicion outlasts a lease of 3 s.

| Option | Result |
|---|---|
| Never suspect a link that answers pings | Not built. A relay that is cut off from the store nodes answers them |
| Rank an unanswered ping below suspicion | Not built. A fetch would leave a new, slow link for such a relay |
| The link that was suspected last stays the primary, and a fetch counts suspicion and silence separately | Built |

The simulation shows the alternation when the host's links are delayed by 300 ms, and the tests in `uplinks/tests.rs` show both results. The closed gate itself was not reproduced: the original record is gone, and the seed passed on one CPU.
In the simulation a gate closed only where the fetch and the build took longer than the remaining lease anyway.
