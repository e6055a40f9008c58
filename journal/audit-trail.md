# The audit trail

At 6bbaf7d a policy could be created, attached and deleted without a trace, because its history was deleted with it.
Only the chosen options were built; the others were rejected by reasoning or arithmetic.

| Question | Options | Choice |
|---|---|---|
| Storage | The leader's log output; the Raft log; the replicated state | The state. A leader can crash between the commit and its log line, and the Raft log is compacted. The state already survives elections and empty disks, and is in every backup. The cost is memory and snapshot size |
| Content | A typed record for each command; the HTTP request | The request, with 512 bytes of its body. Cordons, address sets and fleet policies were recorded without code in their handlers |
| Retention | One ring; a fixed ring for each tenant; a reserve plus a share of the free pool | The last. With one ring of 128 MiB, a tenant at 200 writes a second, of 300 bytes each, erases everyone's records in 37 minutes. Fixed rings for 6,000 tenants hold 70 records each, although most tenants are idle |
| Following | A stream; polling by sequence | Polling. Paging, following and failover are then one mechanism |

"A new operation needs no code" was wrong once: a bulk load's record did not name its address sets, so a filter by set missed it.
A test now takes the list of writes from the OpenAPI document, and fails for one that it does not check.
