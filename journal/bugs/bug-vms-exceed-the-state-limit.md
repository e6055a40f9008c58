# A host could be given more VMs than its state carries

- **Found by** a developer, a model, by reading.
- **Symptom.** With 14,000 VMs of 4,096 addresses, a restarted agent would get no session. Not run on real processes.
- **Cause.** A whole state is one message of at most 1 GiB, and nothing limited a host's VMs.
- **Fix.** At level 3, a placement, staging, bulk load or edit that enlarges a host's VMs beyond 768 MiB is refused with 409 `host-full`. A fuller host still loads and shrinks.
  Aborts, cutovers and reconciled placements are never refused, and no edit by a tenant changes the size.
- **Test.** `write_that_enlarges_a_full_host_is_refused_and_the_host_can_shrink`.
- **Cost.** A host holds at most 196,608 VMs, or about 10,000 with 4,096 addresses. A log of an unreleased build of 0.3 that took a host beyond the limit would replay differently.
- **Open.** The policies' references are not counted: a limit on them would let one tenant's policies refuse another's. With millions of them, or a host that 0.2 has filled, the state is still withheld:
  `state_over_the_message_limit_reaches_its_host` is expected to fail. That needs a state in parts under new versions of two services, which was not written.
