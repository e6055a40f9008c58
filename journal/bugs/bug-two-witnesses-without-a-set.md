# Two running witnesses of three were never used again

**Found by** the independent core tester, a model. After one witness had died and another had rebooted, a store outage stopped all traffic.

**Cause.** A set that had lost its majority was dropped, and a new one needed three candidates.

**Fix.** Once three witnesses have registered, the last two form a set. It needs the same members as a set of three with one down.

**Tests.** `two_running_witnesses_of_three_carry_traffic_through_a_store_outage`. Case: `witness_majority_returns_without_a_set`.

**Cost.** Fences need both of them.
