# A deletion that got 412 cut traffic

- **Found by** an independent tester, a model.
- **Symptom.** A `DELETE` with a wrong `If-Match` changed nothing in Neutron, but cut the port's or rule's traffic for 3 s.
- **Cause.** The driver revoked in `BEFORE_DELETE`, and Neutron checks the header in its transaction.
- **Fix.** The driver [follows rows](../neutron-driver-follows-rows.md), and revokes only after a first attempt has reached its commit.
- **Rejected.** Checking the header in the driver would not cover the other refusals inside the transaction.
- **Tests.** `test_deletion_with_a_failed_precondition_revokes_nothing`.
- **Cost.** A deletion's transaction runs twice.
