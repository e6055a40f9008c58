# A takeover dropped fragmented datagrams in transit

**Found by** the independent tester of clients, a model.

**Symptom.** The fragments that followed a takeover waited for 1 s and were dropped, if the predecessor had forwarded their first fragment. A unicast DHCP reply, or an answer to a neighbor outside the VM's prefixes, likewise lost its exemption.

**Cause.** The takeover passed on a VM's connections, and none of the filter's other state.

**Fix.** Once its workers have stopped filtering, the predecessor also sends each VM's incomplete permitted datagrams and its link histories. No verdict is passed on: the successor judges the first fragment's header again. Release 0.2 sends and reads none of this.

**Tests.** `a_successor_continues_datagrams_in_transit_under_its_own_rules`, `a_successor_remembers_neighbors_and_dhcp_requests`. **Case.** `takeover_drops_fragmented_datagram`.

**Cost.** One more message in takeover format 3, with at most 1,024 datagrams for each VM.
