# Another tcx program connected a guest to the host's stack

- **Found by** an independent tester, a model.
- **Symptom.** A monitor that returns `TCX_PASS` let a guest reach the host's sockets. At the head of the list it also stopped
  permitted traffic, in the state `open`.
- **Cause.** The guard was attached last, and both checks tested membership instead of position.
- **Fix.** An interface is isolated only if the first program after the flow cache is the guard, or there is none and the first
  `tc` filter is the port's. The agent restores that order, on uplinks too; see [the supervision of
  ports](../port-supervision.md).
- **Rejected.** Refusing an interface with another program: monitors attach to each new interface, and later.
- **Tests.** Cases: `earlier_tcx_program_bypasses_guard`, also with `--head`, and `changed_port_is_not_repaired`.
- **Cost.** A monitor no longer sees the guest's frames on the TAP's ingress. The kernel has no notification for tcx, so a program
  that takes the head later is noticed within about 1 s.
