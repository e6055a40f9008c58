# Files with different non-ASCII names got one id

**Found by** the independent user tester, a model.

**Symptom.** A block list replaced an allow list, because both became `acme.imported`.

**Cause.** The id dropped the characters that it could not hold, and fell back to `imported`.

**Fix.** A name that is not ASCII, or gives no id, needs `--id`. An ASCII name that differs from its id, as by case, gets a warning that names the id.

**Tests.** `convert_derives_no_id_that_another_file_name_could_share_silently`.

**Cases.** `non_ascii_file_names_share_one_id`.

**Cost.** Converting standard input needs `--id` where the export has no ids.
