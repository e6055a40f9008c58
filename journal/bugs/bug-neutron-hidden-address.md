# An address group admitted an address that Neutron did not show

- **Found by** the driver's random test, with the seeds 2 and 3, after 100 and 164 writes.
- **Symptom.** `add_addresses` with the group's id in uppercase returned 200. Neutron then did not show the address, and the hosts admitted it.
- **Cause.** Neutron stores the request's spelling in the address's row, and matches those rows to their group in Python, with regard to case. The driver matched them in the database, which ignores case.
- **Fix.** The driver gives a new row its group's own id. It ignores a stored row with another spelling.
- **Rejected.** Only ignoring such rows: the request would succeed and add nothing.
- **Tests.** `test_address_group_admits_only_the_addresses_that_neutron_shows`.
- **Cost.** None.
