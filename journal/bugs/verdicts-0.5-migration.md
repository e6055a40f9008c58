# Verdicts on the known limits of `vm migrate`

| Limit | Verdict | Evidence |
|---|---|---|
| A `set_link` just before `port detach` is missed | [Fixed](bug-detachment-hides-link-change.md) | `prompt_disconnection_raises_disabled_link` |
| A `set_link` within 250 ms before the source's agent ends is missed | Open. QEMU's state is the same with and without it, and the only other observer has ended. The agent could keep the queues' state in a file, but no process would serve it. Asking the operator after every crash would break the promise that the VM then runs on its target. Without a migration, QEMU also raises that link when the agent returns | Read |
| An owner's `stop` that coincides with the switchover is missed | No fix through QMP. Both stops send the same event, QEMU's own sends none for a stopped guest, and QEMU itself ignores a `stop` that comes 0.2 ms later. `pause-before-switchover` pauses after QEMU's own stop, so it has the same interval | Read |
| Swapped TAPs of one VM, and a port that is replaced during the copy | Fixed earlier. A repeat now compares the back ends too | `migration_accepts_swapped_ports`, `repeat_requires_the_ports_that_the_first_run_has_checked` |
| A detached port at a repeat while the source's agent is down | [Fixed](bug-silent-agent-passes-port-check.md) | `repeat_without_source_agent_accepts_detached_port` |
| The target QEMU dies in the last round trip before the source's `quit`, or after a cutover through the store | No fix. Some instant follows the last check of the target, in any order of the steps. Keeping the source until the target has resumed does not remove it: a target that dies around its `cont` may have written to the shared disk, which makes the source stale, and an unreachable target cannot be told from a dead one. The VM's only current copy has crashed, as it can without a migration | `killed_target_loses_the_vm_only_after_the_source_has_quit` |
