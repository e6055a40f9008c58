# An orchestrator token replaced address sets through a bulk load

- **Found by** the independent API tester, a model.
- **Symptom.** `POST /v1/bulk {"address_sets": [...]}` with an orchestrator token returned 200, and emptied the fleet's block list.
  A 412 for `expected_policies` also told that token any policy's version.
- **Cause.** The handler required an operator only if `policies` was not empty. `address_sets` was added to the request later.
- **Fix.** `check_bulk_fields` destructures the request exhaustively, so a new field does not compile without a decision.
- **Tests.** `client/roles.rs` holds the table of roles. It compares the table with the OpenAPI document, so an operation, a bulk
  field or a VM field without a row fails it. Case: `orchestrator_writes_address_sets`.
- **Cost.** An orchestrator that sent `expected_policies` now gets 403.
