# A request for several addresses was stored in part

- **Found by** an independent tester, a model.
- **Symptom.** An outage during `remove_addresses` removed 3 of 40 addresses. The repeat got 404 `AddressesNotFound`, which is an acknowledgement, while 37 stayed admitted. A refused `add_addresses` stored some addresses.
- **Cause.** Neutron commits each address by itself.
- **Fix.** The driver runs these methods, and the creation of an address group, in one transaction, and delays their events until its commit.
- **Rejected.** Validating and revoking the whole list first: a crash between two commits would still leave a part.
- **Tests.** `test_addresses_of_one_request_are_removed_together`, `test_refused_address_stores_no_other`.
- **Case.** `partial_address_removal_is_acknowledged`, also with `--add`.
- **Cost.** The driver replaces one attribute of a Neutron module. A request now needs one write to the store, and not one for each address.
