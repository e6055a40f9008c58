# `vm update` that wrote nothing reported a committed change

**Found by** the independent tester of the repairs, a model.

**Symptom.** With an unknown NIC and a slow host, it exited with 6 and named another write's revision to wait for.

**Cause.** The wait that `--remove-nics` had just gained returned its own error in place of the NIC's.

**Fix.** The error names the NIC and the unconfirmed version, and says that nothing was written. The exit code is 1.

**Tests.** `repeated_removal_of_a_nic_waits_for_the_host`.

**Cases.** `invalid_vm_update_reported_as_committed`.

**Cost.** None.
