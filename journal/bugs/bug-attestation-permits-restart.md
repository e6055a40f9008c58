# The request for an attestation permitted a restart of old store nodes

- **Found by** the independent tester of the core, a model.
- **Symptom.** A restored store said to "stop or restart every witness and old store node". The operator restarted a second site's nodes and attested. Two hosts then forwarded one VM, one under a revoked rule.
- **Cause.** A restart fences a witness only if it reaches no store of the old history afterwards, and never fences a store node. The manual's steps were right; the message, the flag's help and the assumptions were not.
- **Fix.** All of them now require that every old store node stays stopped, and that the witnesses stop after them. The store cannot check that itself, because such nodes are out of its reach.
- **Test.** `every_request_for_an_attestation_says_that_old_store_nodes_must_stay_stopped`.
- **Case.** `restore_advice_permits_restarted_old_store`, which follows the printed steps.
- **Cost.** None.
