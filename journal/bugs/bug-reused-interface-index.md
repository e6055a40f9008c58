# The agent took a foreign interface for a port's deleted TAP

- **Found by** an independent tester, a model.
- **Symptom.** A container's veth entered the host's namespace with the index of a deleted TAP. The agent cut it off its bridge
  and attached it as the VM's port. Release 0.4 did not.
- **Cause.** The supervision of ports identified an interface by its index alone, but an interface that enters a namespace keeps
  its index if that is free.
- **Fix.** The interface with the recorded index is the port's only if it also has the recorded name, or the alternative name
  `epochwall-port-NAMESPACE-INDEX`, which the agent gives each attached interface. A port that has lost an interface also loses
  its flow cache, which redirects by index.
- **Rejected.** Forgetting an index at its deletion, which the agent misses while it is down, and which looks the same as a move
  to another namespace and back.
  Detaching the cache's program while the interface is away: that returns with the program, which then counts as a foreign one.
- **Tests.** Case: `reused_index_takes_foreign_interface`.
- **Cost.** One netlink request for each interface at an attachment. An interface that was renamed under release 0.4 counts as
  deleted. One with both the index and the name of a deleted one is still taken for it.
