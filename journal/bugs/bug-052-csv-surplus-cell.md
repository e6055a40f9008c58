# A CSV row with a surplus cell was misread

**Found by** the independent rules tester, a model.

**Symptom.** `22,3389,` denied only port 22, with the description 3389.

**Cause.** Only surplus cells that were not blank were refused.

**Fix.** A row with more cells than the header is refused. A row that also omits its last, blank cell has the right count, and cannot be told from a valid one. The same work refuses YAML tags on every node, and no longer takes a YAML comment for a CSV header.

**Tests.** `row_with_more_cells_than_the_header_is_refused`, `yaml_tag_is_refused_on_any_node`, `yaml_whose_comment_lists_fields_is_not_read_as_a_sheet`.

**Cases.** `csv_extra_cell_shifts_values`.

**Cost.** A trailing separator that the header lacks is refused.
