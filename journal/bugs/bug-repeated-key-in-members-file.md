# A repeated key in a `--members` file dropped the first list

- **Found by** a tester's lead (a model); reproduced by the developer of the operator's tools, a model.
- **Symptom.** The conversion succeeded with only the last list's addresses.
- **Cause.** The file was read into a map, in which the last value wins.
- **Fix.** The file is refused, with the group and the line.
- **Tests.** `convert_keeps_a_reference_unless_members_are_supplied`.
- **Cost.** None.
