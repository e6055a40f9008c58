# One VM's difference failed the reconciliation of every VM

- **Found by:** an independent tester, a model.
- **Symptom:** `invalid response: additional_nics a and b differ in having policies`, also with `--dry-run`.
- **Cause:** the merge took each NIC's list by itself, so some NICs had one and others none. The plan shares the input type, whose decoder refuses that.
- **Fix:** the merge gives every NIC a list, or none. The API decodes each proposed specification as a client would, and blocks the difference without its specification if that fails, as with 16 NICs. The command halves a request that is refused as a whole for its content, so one long id or oversized body fails only its VM.
- **Rejected:** a lenient type for the plan. Clients of release 0.4 would still fail.
- **Tests:** `reconciled_vm_equals_that_of_a_store_which_has_lost_nothing`, `invalid_specification_blocks_its_difference_and_leaves_the_plan_decodable`, `difference_that_is_refused_with_its_request_fails_no_other`.
- **Case:** `mixed_nic_lists_break_whole_reconciliation`, also with `--tenant-write`.
- **Cost:** one JSON round trip for each difference of a plan.
