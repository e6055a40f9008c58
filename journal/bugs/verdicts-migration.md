# Verdicts on the leads about placements, migrations and commands

"Run" means on real processes, unless the row names a test.

| Item | Verdict | Evidence |
|---|---|---|
| An untagged source QEMU is not checked | [Fixed](bug-untagged-qemu-of-other-vm.md) | Run |
| `/v1/changes` confirms a superseded placement; a repeated `--cold` skips the new gate; an old cutover fails an evacuation | [Fixed](bug-late-repeat-of-placement.md) | Run |
| A change commits just before a cutover | [Fixed](bug-088-api-cutover-closes-both-gates.md) | Run |
| A recovery revokes a running target that reaches no relay | [Fixed](bug-089-gate-taken-from-running-target.md) | Simulation |
| A client of 0.2 fails on an unknown host | [Fixed](bug-previous-client-fails-on-unknown-host.md) | Run |
| A client of 0.3 against a store of 0.2 | `host evacuate`, hooks and the QEMU driver refuse before any write, and the command of 0.2 serves until then. If the driver could not read the level, it took a staged migration for none; it now refuses | `clients_and_stores_of_two_releases` and `check_rolling_upgrade.py` were run. The driver's part was only read |
| In the upgrade from 0.1, nothing refuses a cutover between an old and a new host | From a new source, the hook, the cutover and the release were already refused. From an old one, the hook was, and the cutover is [fixed](bug-cutover-from-released-source.md). That source's own `local release` has no fix: it is the code of 0.1 | Run, in both directions |
| The same upgrade stops traffic after a reboot in step 3, without dedicated relays, or if an old relay restarts | No fix here: the old agents renew only at old relays, which keep no lease across a restart | Read; [upgrade.md](../upgrade.md) has the earlier runs |
| With the store down, the driver accepts a staged target without proof of the table | No loss: the source refuses the release without a link to the target, and the cutover needs the store, so the VM stays paused until either returns or the operator rolls back | Read |
| `port detach` on the source during the copy lowers a vhost-user link | Open. The driver raises links only without a handoff | Read, not attempted |
| The libvirt recipe's `--cutover` does not check the target's agent | Refuted: the source's domain is gone by then, so nothing could be rolled back | Read |
| A target QEMU dies in the last round trip before the source's `quit`, or after a cutover through the store | No fix: any check leaves a later instant, and an unreachable target may have run. The first is a crash of the VM's only current copy | `killed_target_loses_the_vm_only_after_the_source_has_quit` was run |
| A cordon refuses the return to the source after a mistaken cutover | [Fixed](bug-cordon-blocks-return-after-cutover.md) | Run |
| A failure between the abort and the new staging of a recovered migration leaves none undecided | [Fixed](bug-killed-restaging-forgets-target.md) | Run |
| `leader_silent_hosts` counts unknown hosts | Refuted: it uses `get_liveness` | Read |
| The guard `witnesses-live` cannot see the relays of 0.1 | No fix: they share no protocol with the leader, so the operator's attestation is the only evidence | Read |
| `closed_gate_count` of a host without a report counts all its VMs | Not a wrong answer: it counts the gates that are not reported open, and never too few | Read |
| The simulation's random runs issue neither `PrepareMigrationAtEpoch` nor `CutOverAtVersion` | Refuted: they now issue both | `random_runs_keep_every_promise_and_recover` requires 20 accepted and 20 refused of each, and was run |
| Evacuation hooks have no timeout | Fixed [earlier](bug-089-gate-taken-from-running-target.md) by `--hook-timeout` | `hook_that_times_out_leaves_its_migration_undecided` was run |
| `address-set apply` refuses what `get` prints for an empty set | Fixed [earlier](bug-050-address-files.md) | `empty_list_may_follow_a_comment` was run |
| YAML with a comment that lists fields is read as CSV; YAML tags on a rule are ignored | Fixed [earlier](bug-052-csv-surplus-cell.md) | Their two tests were run |
| `store init` refuses a backup of 0.1 while a new relay listens at an old one's address | The refusal is right, since a listener there may be renewing leases. The restore steps said that relays may keep running, and now name this exception | Read |
| Nothing simulates the repeat of a cutover under its key after `rules-changed` | No bug; now simulated, with a late copy of the first attempt | `host_forwards_in_an_outage_after_a_change_that_commits_just_before_the_cutover` was run |
| The OpenAPI document says that a 4xx or 503 changed nothing | Wrong for other attempts with the same key. It now names `is_final`, as the manual does | Read |
