# Connections of a removed address were listed as allowed

- **Found by** an independent tester, a model.
- **Symptom.** Lists and previews counted them for up to 5 days, while every packet got `spoofed_address`.
- **Cause.** Copies were judged by the rules alone.
- **Fix.** Lists, previews and the flow log's scan apply the port's address check, and omit such entries, like those of a removed NIC.
- **Tests.** `list_omits_the_connections_of_a_removed_address_but_not_those_of_a_multicast_group`. Case: `connections_allow_removed_address`.
- **Cost.** One address check for each copied entry.
