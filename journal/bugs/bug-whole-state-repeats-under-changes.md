# A restarted host with a large state got no lease while its rules kept changing

- **Found by** an independent tester of the fixes, a model. The build before the [states in steps](bug-large-state-is-built-in-one-event.md) has it too.
- **Symptom.** With a state of 66 MB, a link of 6 MB/s and 300 changes a second, a restarted host forwarded nothing in 28 s.
- **Cause.** A host that lacked over 256 effects got its whole state, which was again over 256 effects late when it arrived.
- **Fix.** If the state is large and exceeds the missing effects, the leader sends those, 256 at a time, which is what a link queues. No message changes.
- **Tests.** `host_with_a_large_state_gets_a_long_chain_in_parts`. Case: `whole_state_repeats_under_changes`, where the host forwards within 6 s in three of three runs, as without the changes.
- **Cost.** Each such retransmission visits up to 16,384 effects, and the host's VMs until their size exceeds that of the effects.
- **Open.** A chain that is longer, is larger than the state or has left the effect log still leads to another state: `host_with_a_large_state_gets_a_chain_of_any_length` is expected to fail. That repeat was not run on real processes.
  The tester also suspected that an agent below its floor abandons a state in transit when it changes links, which was not examined.
