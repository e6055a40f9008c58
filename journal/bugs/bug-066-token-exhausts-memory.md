# A read-only token's request bodies aborted every store node

- **Found by** the independent tester of the clients and tutorials, a model.
- **Symptom.** Each unfinished `GET` with a 64 MiB body held that much memory, until allocation failed on all three nodes.
- **Cause.** Only tenants had memory budgets, and the gateway buffered the body of any method.
- **Fix.** The body of a read is discarded. Each token without a tenant has 512 MiB for large bodies and unread responses on each
  node. A read-only token protects only a sixteenth of the connections from eviction.
- **Tests.** `token_without_a_tenant_cannot_make_a_node_hold_any_number_of_bodies`. Case: `read_only_token_exhausts_store_memory`.
- **Cost.** An operator or orchestrator token beyond its budget gets 429.
