# Verdicts on the known suspicions about connection tables

| Suspicion | Verdict |
|---|---|
| A remote SYN revives a revoked TCP connection | [Fixed](bug-remote-syn-revives-connection.md) for a revoked or outdated entry. **Open** if the table has lost the entry: the SYN then opens a new one, which passes the old socket's segments. The ingress rule permits that peer a connection with exactly those ports. A fix would hold the guest's data until its SYN-ACK, also in the flow cache; it was not built |
| A stale table counts as current after a restore has lost a move | The old argument was wrong for a repeated migration, which is [fixed](bug-repeated-migration-installs-stale-table.md). No fix can exist for the rest: a host that was cut off while its VM left has the same table, label and view as one whose guest has stayed, and that one must keep its connections. Its table meets live connections only if the guest returns without a staging |
| A flow that opens in a gap needs both rules for life | [Fixed](bug-delivered-table-keeps-loss.md) where the table arrives, as in a revert. No fix can exist after a loss; see below. An adopted connection is a matter of adoption |
| A rule change or a restart cuts an idle connection with an outdated entry | [Fixed](bug-outdated-entry-cuts-idle-connection.md) |
| A placement on a host that has lost its tables has a gap; an outdated TCP entry needs both rules | No fix can exist for the first: a new guest and a running one that the store has lost give that host the same inputs. The second now holds only if the rules may have allowed the reverse since the entry was current. Another host may then have seen the ports reused, and its table is missing |

## A flow that opens after a loss

Take two runs whose rules allow a UDP flow in both directions, and in which the table is lost. In one the peer has opened the flow, and in the other the guest. The host sees the same packets afterwards,
starting with the peer's. When the egress rule is removed, the second run must cut the flow, so the first does too. No later packet shows who opened it, for as long as the flow stays active.

For an unplacement the table could be kept instead. But the guest may then run anywhere, without a filter, so a kept table would not show the flows that it opened meanwhile.
