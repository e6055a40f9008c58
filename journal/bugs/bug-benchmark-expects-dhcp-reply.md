# `bench pipeline` reported right verdicts as wrong

- **Found by** the developer of the eviction fixes, a model. Release 0.2 has it too.
- **Symptom.** `--scenario new-connections --ipv6 --seed 2` exited with 1, for one to three packets.
- **Cause.** The workload expected a guest's datagram to UDP port 546 to pass if a rule allowed it. The port drops those, as documented.
- **Fix.** The workload counts such a header as denied.
- **Test.** `the_workload_expects_no_message_to_a_dhcp_client`. **Cases.** None.
- **Cost.** A seed that draws such a header gets other traffic from there on.
