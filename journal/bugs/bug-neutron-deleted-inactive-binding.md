# A migration source forwarded after its inactive binding was deleted

- **Found by** an independent tester, a model.
- **Symptom.** During a store outage the target's activation got 503 and was stored. The deletion of the source's binding then got 204, and the source forwarded until the store returned.
- **Cause.** The driver ignored inactive bindings, but an inactive binding's host keeps its gate until the activation is enforced.
- **Fix.** While the port's placement is pending, the deletion of an inactive binding is a revocation that withholds nothing: it commits only once no unbound host forwards. A refused staging does not block it.
- **Rejected.** Waiting after the commit: Neutron would no longer show the binding, and the repeat gets 404. Always waiting: Nova would leave stale bindings after each outage.
- **Tests.** `test_deletion_of_an_inactive_binding_waits_for_the_pending_activation`, `test_refused_staging_blocks_no_deletion_of_its_binding`.
- **Case.** `deleted_inactive_binding_keeps_gate_open`.
- **Cost.** Such a deletion gets 503 until the placement is enforced.
