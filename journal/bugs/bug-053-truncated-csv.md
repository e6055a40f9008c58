# A truncated OpenStack CSV opened a rule to every address

**Found by** the independent user tester, a model.

**Symptom.** The export ended in its last cell, which then meant any address.

**Cause.** The CSV reader accepts an open quote at the end of its input, and a last row without a line end.

**Fix.** Every sheet that ends within quotes is refused. The OpenStack export must also end with a line end or a closing quote, and have every column even without rows. An unquoted rule file or address list without a final line end stays valid, because editors save them so; a cut that leaves a valid value there cannot be detected.

**Tests.** `openstack_export_that_ends_within_a_row_is_refused`, which tries every length, and `sheet_that_ends_within_a_quoted_cell_is_refused`.

**Cases.** `truncated_openstack_csv_widens_rule`.

**Cost.** An unquoted export needs its final line end.
