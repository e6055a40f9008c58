# The Neutron converter widened rules, and ignored `--stateless`

**Found by** the independent rules tester, a model.

**Symptom.** A blocking provider group became `allow`, `local_ip_prefix` was dropped, and a group without `stateful` was stateful despite `--stateless`.

**Cause.** Unknown fields were ignored, and a missing `stateful` was read as true.

**Fix.** An unknown field that is not null is refused; the harmless ones are listed from Neutron's `securitygroups_db.py` and its standard attributes. A missing `stateful` is unknown, as for a list of rules. A rule for any address without `remote_address_group_id` gets a warning, because older clouds lack that field.

**Tests.** `neutron_field_that_may_restrict_a_rule_is_refused`, `stateless_option_applies_to_a_group_that_omits_stateful`, `neutron_rule_without_its_address_group_field_gets_a_warning`.

**Cases.** `neutron_restricting_fields_ignored`, `neutron_stateless_flag_ignored`.

**Cost.** A vendor's harmless field must be removed from the export.
