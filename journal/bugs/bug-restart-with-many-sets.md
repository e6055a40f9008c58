# A restart stopped a VM with 8,000 sets for 5 s

- **Found by** a developer, a model, while fixing [bug 60](bug-060-quadratic-set-loading.md).
- **Cause.** A relay charged every fetch as if it were a flood of unknown keys, which allowed a host 2,000 a second.
- **Fix.** It refunds most of that charge when the body is found. Only the key of an announced version finds one, and a repeat is served from the cache.
  Fetching many bodies in one message would have needed new versions of two services.
- **Test.** `default_quota_of_sets_fits_in_the_burst_and_as_many_refusals_do_not`. Case: `restart_stops_vm_with_many_sets`.
- **Cost.** A host may make a relay send 25,000 small bodies a second.
- **Open.** The outage still grows with the sets, because a tenant has eight fetches in flight: about 1 s for 8,000 in a development build on a busy machine.
