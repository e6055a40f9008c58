# A connection on one NIC admitted packets on another

**Found by** the developer of several NICs, as a known limit, and reproduced by the independent tester of known bugs, a model.

**Symptom.** With one address on two NICs, a reply that no rule allows passed on the wrong network. Later fragments and ICMP errors did too.

**Cause.** Neither key had the NIC.

**Fix.** Both keys have a 22-bit hash of the NIC's name. A chunk carries it in a record that release 0.2 reads as the removal of an absent entry, so tables move in both directions. An entry from 0.2 goes to the first NIC that has a packet of it. Refusing equal addresses would not have covered `source_check: false`. Two names with one hash, one pair in four million, still share their connections. `vm explain` finds a connection on any NIC.

**Tests.** `a_connection_admits_packets_only_on_its_nic_also_after_a_move_or_a_crash`, `connections_of_every_nic_pass_through_release_0_2`, `a_first_fragment_admits_later_ones_only_on_its_nic`.

**Cases.** `nics_with_one_address_share_connections`.

**Cost.** Two instructions for each packet. A chunk grows by 23 bytes, and by as much at each change of NIC. A reply that arrives on another NIC than its request left by now needs a rule.
