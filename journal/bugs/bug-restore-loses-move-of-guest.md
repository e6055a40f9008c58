# A guest whose move a restore has lost starts without a gap

**Found by** an independent tester, a model.

**Symptom.** A guest moved to a host that never saw its staging. After a restore it was created and placed there, its outbound flow continued as an inbound one, and revoking the egress rule did not cut it.

**Cause.** A placement had a gap only on a host that had lost its tables.

**Fix.** Until a reconciliation, each placement after a restore that gets no table has a loss, dated at the host's first view of the new history. For UDP it counts only the rules since the restore: a flow whose reverse they allow needs both rules.

**Rejected.** A whole loss, in which the lost rules allow everything. Every VM placed in the 3 minutes after a restore would drop DNS, against `first_placement_after_restore_drops_new_flows`, whose host has the same inputs. So a flow whose rule was revoked *before* the restore can still resume, if its guest has moved before the staging was acknowledged. The manual forbids that move.

**Tests.** `placement_after_a_restore_has_a_gap_until_a_reconciliation`. Case: `lost_staging_reopens_revoked_flow`.

**Cost.** After a restore without a reconciliation, such a VM's list of connections is incomplete for up to 10 minutes. In that time a flow other than TCP, UDP or an echo is dropped if the rules deny its reverse. The history check knows of this gap, for the drops at the end of observe mode.
