# Reconcile advised a plan that the store refuses

- **Found by:** the independent tester of the fixes to reconciliation, a model.
- **Symptom:** for a VM with two claims and a lost change of a NIC, the advised plan was refused once a request had edited another NIC.
- **Cause:** the rival claim hid the obstacle that advises `vm update`.
- **Fix:** that obstacle comes first whenever the store would refuse the specification, which both now decide with one function. The rival claim is listed once the fields are set.
- **Test:** `rival_claim_advises_no_plan_that_the_store_refuses`.
- **Cases:** `rival_plan_is_refused_after_nic_edit`.
- **Cost:** none.
