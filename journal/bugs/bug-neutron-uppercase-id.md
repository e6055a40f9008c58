# A deletion by an uppercase id revoked nothing

- **Found by** an independent tester, a model.
- **Symptom.** `DELETE` of a rule with its id in uppercase returned 204, and the rule stayed enforced. Other requests with such an id got 503, and a rule with such a `remote_group_id` blocked its group.
- **Cause.** The database ignores case, and the driver compared the request's spelling exactly. In the other direction, its queries took the `device_owner` `Network:DHCP` for a DHCP server's, which Neutron does not.
- **Fix.** The driver [follows rows](../neutron-driver-follows-rows.md), and takes each id from the row that it names. It compares `device_owner` in binary.
- **Rejected.** Lowercasing the id: the database also ignores accents and trailing spaces.
- **Tests.** `test_uppercase_ids_name_the_same_resources`, `test_device_owner_is_compared_with_regard_to_case`, and the random test.
- **Case.** `uppercase_rule_id_is_not_revoked`.
- **Cost.** None of its own.
