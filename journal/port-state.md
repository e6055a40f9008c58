# The state of ports

**Problem.** Only `port list`, on the host, knew whether a port passed frames. With the uplink's carrier down, or with no port at all, `/drops` said
`is_forwarding: true` and `vm explain` said `forward`. With a TAP of MTU 9000 and an uplink of 1500, three of three large pings were lost and counted
as forwarded. The cases `api_reports_forwarding_for_dead_port` and `documented_uplink_drops_jumbo_frames` show both on release 0.3.

## Where the state lives

| Option | For | Against |
|---|---|---|
| In the log | Every `GET` has it, and a list can filter by it | Each carrier change is a commit. A reboot of 1,000 hosts with 70 VMs each adds 140,000 events, and a flapping link never stops. It is stale when the host is cut off |
| In each agent's report, kept by the leader | A fleet-wide filter without commits | Reports carry every rule change, and relays merge those that say nothing else. The agent must watch netlink, and each election must collect the state of 2,000,000 VMs again |
| **Asked from the host for each request** | Never stale. The store keeps nothing, and no message of a rule change grows | One round trip for each VM, and no answer from a dead host |

The first two were judged by reading, and not built. The query uses the link that `/drops` already has. The fleet-wide question, "which placed VMs
have no working port?", goes to the metric `agent_nics`, which each host computes at its scrape. So `GET /v1/vms` is unchanged, and
`vm list --ports` asks for the listed rows only.

The query is a new one, not a field of the traffic query: describing drops takes milliseconds of the agent's one query thread, and an abort
with `unless_released` must still ask about the gate alone. A dead uplink says nothing about a release.

## The alert

The first rule waited five minutes on `agent_nics`, a count for the host. A VM that starts has no working port for a moment, so a host that kept starting VMs
could hold that count above zero, and the alert could not name a VM. Now `agent_vm_faulty_nics` has a series for each VM with a fault, and none for the others.
It has no `state` label, because a step from `no_port` to `port_down` would restart the wait. `placed_vm_without_port_raises_no_alert` evaluates the rule on real agents' metrics.

## What the old fields mean now

- **`is_forwarding`** was documented as "while this is false, the host drops every frame". That still holds, so it stays true for a `lossy` port, and for a VM
  with one working NIC of two. The lost frames move from `forwarded` to the drop reason `transmit_failed`.
- **`verdict`** becomes `drop` when the host says that nothing passes. A separate field would have kept every old answer, and also the wrong one: a caller that
  reads only `verdict` would still be told `forward`. A program that tests rules on a VM without a port sees `drop_reason: "no_port"`, which is given only
  if the filter forwards. The leader asks again for up to 310 ms while a gate is closed, because a bulk load returns before its gates open.
- **The probe port** stands in for a NIC that never had a port. Otherwise every development cluster would report a dead fleet.

## Different MTUs

Refusing them at `port attach` would stop hosts whose guests use the lower MTU and lose nothing, and would miss a later change. Copying the TAP's MTU to
the uplink would not reach the veth pair's other end, or the bridge. So the port is `lossy`, and each lost frame is counted. BIG TCP depends on the
sender's interface, which the agent cannot see, so the port reports it for 60 s after a frame that filled its receive buffer.

## A TAP before its attachment

A TAP that is up has no filter until `port attach`. Filtering each new interface that has a recorded name was rejected: names pass to other VMs, and
the filter would still come after the interface. Refusing a TAP that is up would leave it unfiltered for good. Filters can be installed on an interface
that is down, so the recipe sets both interfaces up last, which leaves no window. Attaching warns about the other order.
