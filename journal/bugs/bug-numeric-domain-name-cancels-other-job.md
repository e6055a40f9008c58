# The service cancelled another domain's migration

- **Found by** an independent tester, a model.
- **Symptom.** The aborted migration completed, and another VM's failed.
- **Cause.** `virsh` takes a numeric name for a runtime id.
- **Fix.** The service gives it the UUID.
- **Tests.** The case, which needs libvirt.
- **Cases.** `numeric_domain_name_cancels_other_job`.
- **Cost.** None.
