# A slow inventory proved a lease that had expired

- **Found by:** an independent tester of the fixes for reconciliation and revoked hosts, a model.
- **Symptom:** a host had been waited out just before the store was lost, and its answer was 0.65 s late. `cluster reconcile` exited with 0 (J11).
- **Cause:** the lease's age counted from the answer's arrival. That gives its latest possible end, and the proof needs the earliest.
- **Fix:** the proof subtracts the duration of the query. Blocking a difference still uses the latest end.
- **Test:** `slow_inventory_neither_proves_a_lease_nor_blocks_a_difference`, with 26-history-ends.toml.
- **Case:** `slow_inventory_hides_expired_lease`.
- **Cost:** a healthy host is named if its query takes longer than its lease outlasted the store.
