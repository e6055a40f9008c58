# A deleted filter was neither reported nor restored

- **Found by** an independent tester, a model.
- **Symptom.** After `tc qdisc delete` on a container's veth, it reached the host's stack in the state `open`, also after a
  repeated `port plug`.
- **Cause.** A repeat returned before any check, and the notification updated only rate limits.
- **Fix.** A plugged veth gets the tcx guard, which no `tc` command removes. Any other filter is restored at its notification, and
  reported until then; see [the supervision of ports](../port-supervision.md).
- **Rejected.** The guard on every interface, which would end the documented way to free one after a crash of the agent.
- **Tests.** Cases: `deleted_qdisc_leaves_host_stack_open` and `changed_port_is_not_repaired`, also with `--attach`.
- **Cost.** None.
