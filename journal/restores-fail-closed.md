# Restores fail closed

Release 0.3 had two wrong answers after a restore. `cluster reconcile` could exit with 0 although acknowledged changes were lost
(`former_machines_prove_early_store_end --only-host`), and a token that was revoked after the backup worked again without any message
(`restore_revives_revoked_token`). Both were found by testers that are models. Only the chosen options were built; the others were rejected by reasoning, or in `review_model.rs`.

## No evidence shows that nothing is lost

Take two runs with one backup. In run A, the store is destroyed at time t. In run B, every host is cut off at t, the store waits out their leases,
acknowledges a quarantine, and is destroyed later. Restore both at the same time, on machines that did not hold the log.

- The backup is the same file.
- Each host received the same messages in both runs, since a partition and a dead store both look like silence. So it holds the same state and the same end of its lease.
- Relays and witnesses hold their positions in memory, and the procedure restarts the witnesses. They may be gone with the store.

Every input of the restored store is equal, so any rule gives both runs one answer. Run A must not be the only kind that can finish, and run B must not succeed silently. So the answer is
an operator's. The model finds run B for every rule that accepts a faultless restore. It needs no partition either: a write to an unattached policy reaches no host.

| Option | Result |
|---|---|
| Compare the hosts' leases with each other (first fix) | Wrong if all were cut off together. Kept, because it can only block more |
| Activity records on the store's machines (0.3) | They move the problem: a record proves that a node ran until then, not that it did not run later elsewhere. Four further bugs came from them: former machines, a resumed node, a slow answer and a clock step. Deleted |
| Trust a majority of data directories | They can be old copies, or those of a store that stopped for a proven loss |
| **Every restore needs `--accept-lost-changes HISTORY_ID`** | Chosen. The id keeps a script's flag from covering the next restore |

The pending acceptance is a record of its own. `Tables::restore` is dropped after 100,000 deletions, which take 50 s at 2,000 per second; the plan then names every host.
The client of 0.3 exits with 0 if the plan names no host, but it first posts `are_hosts_checked`. The store refuses that before the acceptance, so the old client fails closed too.

Without the records, the claims of hosts that were all cut off together are no longer blocked. They may be outdated, which is part of what the operator accepts.

The other known issue, `upgrade_reload_hides_lost_writes_from_reconcile`, needed a running agent of 0.2. Its views were only in the memory of the replaced process, so no fix could exist, and the command already exited with 1.
Such agents are no longer supported.

## Traffic

An exit code closes no gate: the backup's rules apply 30 s after the start. `--hold-sessions` refuses `OpenSession` in the state, so it outlasts elections, and writes are acknowledged at once because they have no holders.
Release 0.4 did not make it the default, because an unattended restore would then never pass traffic. That [was wrong](bugs/bug-default-restore-resumes.md), and since 0.5 resuming is the option. Opening sessions with closed gates would also show the hosts that joined after the backup,
but needs a new message that agents of 0.3 would ignore. So the operator reconciles once more after the release.

## Tokens

| Option | Result |
|---|---|
| Warn | The token still works |
| Keep revoked digests in a file beside the certificates | Lost with the machines, and nothing shows that the file is complete |
| Delete every token | Every tenant needs a new secret in the middle of an outage |
| Let suspended operator tokens read `/v1/cluster` | Old restore scripts would keep polling, but a revoked token would still read something |
| **Move them to a table of their own, and issue one new token** | Chosen. Every existing check reads only the live table, so none can forget the suspension |

The review is served while the restored store waits out the old leases, so it adds nothing to the outage. `RestartHistory` repeats `start_history` inside the log, and must not suspend the new token; it carries both tables over.

A recovery could revive a token too. Its revocation reached no host, so after a rollback of the voters' disks only a running relay could prove the loss.
Suspending tokens at each recovery would lock the operator out after every power loss. Sending the entry to every host costs 100,000 effects for each token. So it goes to at most 64 hosts, spread over the host table,
and the answer waits up to 1 s for the first. That is the protection which a rule change has: it is lost unnoticed only if every host that received it is gone too.

## Certificates

Suspending certificates like tokens would leave no node that can connect, and nobody can review 100,000 of them. But each node already saves the revoked serials, so only the restored log forgets.

| Source | Trust | Handling |
|---|---|---|
| Store nodes, relays, witnesses | They can already stop the store | They send their list with each certificate report, at most 30 s apart, and the leader commits what it lacks. It accepts a list only during a recovery or before the acceptance |
| Hosts | One could revoke every node | `cluster reconcile` lists each serial with its node and the number of claiming hosts, and revokes it once confirmed |

A host's query has 32 digests of the store's list, and the host returns only the buckets that differ. Whole lists of 3,000 serials from 100,000 hosts would be 10 GB by arithmetic; one lost serial costs a thirty-second of that, and none costs nothing.
The first version ignored a host that did not answer this query, because an agent of 0.3 cannot and "every other host has been told the same". That is false when all hosts run 0.3
(`restore_loses_revocation_of_old_agent`). Such a host now counts as unreported. Its saved list survives the upgrade, so a repeat then finds the serial.
If no surviving node had learned of a revocation, nothing can recover it, by the argument above.

## Data directories

Two copies of one directory counted as two voters. A directory now names its node in `node-id`. One that 0.3 used last has no such file and still counts, because refusing it would make the operator claim that disks are lost when they are not.
