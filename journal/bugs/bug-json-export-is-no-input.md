# `apply` refused what `get --json` printed

- **Found by** an independent tester, a model.
- **Symptom.** The fields `source_revision` and `is_shared` were unknown.
- **Cause.** The readers' lists of ignored fields lacked them.
- **Fix.** Both are ignored, like the version.
- **Tests.** `json_export_with_every_field_is_valid_input`.
- **Cases.** `json_export_is_no_valid_input`, also with `--address-set`.
- **Cost.** None. Applying an export does not share the copy.
