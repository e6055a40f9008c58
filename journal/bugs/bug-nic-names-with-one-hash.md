# Two NICs whose names had one hash shared their connections

**Found by** a developer, a model, by reading.

**Symptom.** A request on `nic154` admitted its reply on `nic15320`.

**Cause.** A key has 22 bits of a hash of the NIC's name.

**Fix.** Both NICs drop every frame while the VM has both. A wider tag would change the table's formats, and a tag by position would change when a NIC is removed.

**Tests.** `nics_whose_names_have_one_tag_share_no_connection`.

**Cost.** Each batch of an additional NIC hashes the other names. One pair of names in four million needs a rename.
