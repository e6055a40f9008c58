# An abort waits for the hypervisor's copy

**Problem.** An abort in about the last 0.3 s of libvirt's copy got 200, and the guest then ran on its target without a gate. While the source's service was down, any abort during the copy did that.

| Option | Verdict |
|---|---|
| Poll faster | It only shortens the interval, and does nothing without the service |
| The target destroys the incoming QEMU | libvirt cannot cancel an incoming job, and a destruction just after the arrival kills the only copy |
| The target's arrival overrules the abort | The 200 is then untrue, and the connections are lost. A compromised target could also take the VM at any time after an abort |
| Each host puts its job in its report to the leader | A new leader has no reports, and the request to cancel would need a second path |
| The abort asks both agents, and leaves the decision to the hosts while either has a job | Chosen |

The target's hook reports the copy before it starts, and that report has no timeout, so it holds while both services are down. One call both records the report and tells the hook of an earlier abort, so either the
abort sees the copy or the hook refuses it. Each service repeats the report with a timeout of 10 s, which covers a restart of its agent, and ends the report if the service dies. A host that has answered with a job, and then
falls silent, still counts as having it.

A host that never answers cannot block the abort, because a dead target is the usual reason for one. So an abort can still be wrong, if it reaches neither host that knows of the job. For that case the leader places the VM on
its target once both hosts report the arrival, unless it was placed since. That needs no new command, and neither host can do it alone. The connections are then lost, as in any placement.

An abort with `reverts_cutover` asks no host: its caller states that the guest is on the source. `vm migrate` uses it for its rollbacks while the guest is paused.

**Not covered.** An abort that reaches no host which knows of the job, while the source's service has not seen that job either. The source then has no epoch to report, and the operator must place the VM.
