# The fix of bug 50 discarded addresses that 0.2 had refused

**Found by** the independent tester of the write fixes, a model.

**Symptom.** `10.0.0.1;Rack #4;10.0.0.2`, or a no-break space after the semicolon, lost the second address.

**Cause.** The new guard cut the line at `#`, and split only at ASCII blanks.

**Fix.** It examines every cell of a comment that starts with a semicolon. Two leads of the same tester are fixed with it: the OpenStack CLI's unknown columns are refused, and an id that omits an unusual extension, as of `block.v6`, gets a warning.

**Tests.** `address_file_with_an_unread_address_is_refused`, `openstack_export_with_an_unknown_column_is_refused`.

**Cases.** `address_file_drops_cell_after_number_sign`.

**Cost.** None.
