# An empty node joined whichever cluster answered first

**Found by** reading the code, by a model.

**Cause.** A round of admission ended at the first answer from a leader, so the check for several clusters saw only one. The node then kept that cluster's id.

**Fix.** A node without a cluster id waits for every answer or timeout, and so reports that its `--stores` lead to different clusters.

**Tests.** `an_empty_node_that_reaches_two_leaders_joins_neither`.

**Cost.** An address that drops packets delays the join of an empty node by 2 s.
