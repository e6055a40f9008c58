# A takeover with a lower limit dropped short flows

**Found by** reading, by a model.

**Symptom.** A successor with a lower `--max-connections` took over, and replies to open UDP queries were dropped.

**Cause.** An import fails only when nothing can be evicted.

**Fix.** The successor fails if the snapshot's import has evicted an entry. The changes that follow the snapshot may still evict, as new traffic would.

**Test.** `successor_whose_table_would_evict_short_flows_is_refused`. **Cost.** Lowering the limit below a VM's connections needs a full restart.
