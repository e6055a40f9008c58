# No `vm update` keeps the backup's value of an additional NIC

**Found by** the independent tester of the repairs, a model.

**Symptom.** After the operator set a NIC's field to the restored value, reconcile kept blocking the VM.

**Cause.** The client sends the whole list of NICs, so a field that equals the restored value cannot be told from one that was not given.

**Fix.** Open. The message now offers a `PUT` of the whole VM, which settles it. A patch of one NIC's fields would fix it, and with it the two other open bugs of `vm update --nic`.

**Tests.** The case, as an expected failure.

**Cases.** `reconcile_stays_blocked_on_restored_nic_value`.

**Cost.** None yet.
