# An agent's restart is quadratic in its policies if they have many owners

- **Found by** an independent tester of the fixes, a model.
- **Symptom.** With 2,000 policies of 200 tenants, the last gate opened after 6 to 7 s, against 1 s with one tenant, and under 4 s in 0.2 (E17, J4).
- **Cause** (read, not profiled). `list_candidates` bounds the candidates per owner, so each scheduling pass visits every waiting entry.
- **Fix.** Each queue keeps its owners in the order of their last started task, and the first 20 share the 64 candidates. Undoing the bound per owner would have let one tenant's backlog hide the others' policies.
- **Test.** `work_of_loading_policies_does_not_grow_with_their_owners`. Case: `many_owners_prolong_agent_restart`.
