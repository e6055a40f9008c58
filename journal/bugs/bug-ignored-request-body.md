# A write that takes no body ignored one

- **Found by** the independent tester of the clients, a model.
- **Symptom.** `DELETE /v1/vms/web {"dry_run": true}` deleted the VM, and `PUT …/cordon {"cordoned": false}` cordoned the host.
- **Cause.** The gateway read a body for every operation, and only a handler that parses one could refuse it.
- **Fix.** Every write checks, before its first entry, whether its OpenAPI operation has a body. If not, any body but `{}` or
  `null` is 400.
- **Tests.** `write_that_takes_no_body_refuses_one`. Case: `ignored_request_body_deletes_resource`.
- **Cost.** Such a request now fails.
