# `address-set apply` discarded addresses

**Found by** the independent rules tester, a model.

**Symptom.** A JSON file's `ipv6_addresses`, and a second address after a semicolon, were left out with exit code 0.

**Cause.** Unknown JSON fields were ignored. The guard for `a;b` saw neither quotes nor a trailing comment, and skipped a line with a blank first cell.

**Fix.** Unknown top-level fields are refused, and so is any cell after a semicolon that starts with an address. `address-set get` of an empty set prints `[]`, which `apply` reads.

**Tests.** `address_file_with_an_unread_address_is_refused`, `empty_list_may_follow_a_comment`.

**Cases.** `address_file_drops_addresses`.

**Cost.** An address that is commented out with `;` must use `#`.
