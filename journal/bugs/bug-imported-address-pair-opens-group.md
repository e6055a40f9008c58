# An imported address pair opened its group without a warning

- **Found by** an independent tester, a model.
- **Symptom.** A port with the pair `0.0.0.0/0` and the default group was imported from an ML2/OVN cloud. Every VM of that group then admitted all of IPv4.
- **Cause.** A VM's addresses are also its groups' members. The iptables and OVS drivers count address pairs as members too, and OVN does not.
- **Fix.** `policy convert` warns for each pair on a port whose group a rule names. `neutron-epochwall-sync` does so for each such port that it copies, and the manual lists the difference.
- **Rejected.** Refusing the file: a port with a pair and the default group is common, and the meaning is right for two of Neutron's three drivers. Omitting the pair would drop the port's own traffic. Addresses that are not members would be a new field of a VM.
- **Tests.** `address_pair_of_a_remote_group_member_gets_a_warning`, `test_copied_address_pair_of_a_remote_group_member_gets_a_warning`.
- **Case.** `imported_address_pair_opens_group`, also with `--subnet`.
- **Cost.** None.
