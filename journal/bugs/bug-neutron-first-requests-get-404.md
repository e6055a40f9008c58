# Concurrent first requests to a Neutron process got 404

- **Found by** the driver's own checks.
- **Symptom.** In one run, 40 of a new process's first 48 requests for an existing rule got 404. A client can take that for a completed deletion.
- **Cause.** Neutron loads its access policies in the first request, and publishes the enforcer before it has any rule. Concurrent requests are denied, which Neutron reports as 404. The earlier guess, a race in Routes, was wrong.
- **Fix.** The driver loads the policies when the process has started, before it serves.
- **Rejected.** Sequential requests after each start, as the checks sent: a deployment cannot hold back its clients.
- **Tests.** `test_concurrent_first_requests_reach_the_plugin`.
- **Cost.** None.
