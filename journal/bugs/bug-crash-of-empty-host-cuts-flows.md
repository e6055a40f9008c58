# The crash of an agent without VMs counted as the loss of its tables

**Found by** an independent tester of [the repair that caused it](bug-table-loss-is-forgotten.md), a model.

**Symptom.** A VM was placed on a host whose agent had crashed without VMs. The removal of an ingress rule cut its outbound UDP flows from a port that the rule admitted.

**Cause.** An empty runtime directory counted as a lost one. While the host had no VM, each start also dated that loss anew.

**Fix.** A running agent keeps the empty file `in-use` in its runtime directory. The time of a real loss is in a file of its own, so that later processes keep it.

**Tests.** `agent_without_tables_loses_none_in_a_restart`, `loss_of_the_runtime_directory_keeps_its_time_through_restarts`. Case: `crash_of_empty_host_cuts_flows`, also with `--later-restart`.

**Cost.** One more file in the runtime directory.
