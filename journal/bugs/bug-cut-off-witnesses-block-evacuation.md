# No host could be evacuated while the leader did not reach the witnesses

- **Found by** the independent tester of the operator's tools, a model.
- **Symptom.** Every healthy host was `unknown`, and `host evacuate --hook` failed for as long as that lasted.
- **Cause.** Since the fix of bug 116, only the witnesses' reports make a host live, and the command needed live hosts.
- **Fix.** A live evacuation accepts an unknown source with a route, since no hook runs before both hosts have completed the staging. Unknown hosts with a route are targets if none is live. `--cold` still needs a silent source.
- **Rejected.** Calling such a host live would undo bug 116: a host that has lost its power keeps its links for a while.
- **Tests.** `hosts_whose_witnesses_the_leader_does_not_reach_are_evacuated_but_not_cold`.
- **Cases.** `cut_off_witnesses_block_evacuation`.
- **Cost.** In that fault a dead host can be chosen as a target. The move then times out, and the command fails.
