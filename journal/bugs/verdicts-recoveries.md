# Verdicts on recoveries and restores

| Item | Verdict | Evidence |
|---|---|---|
| `uncommitted_tail_confirms_lost_revision` | [Fixed](bug-uncommitted-tail-confirms-lost-revision.md) | Run, also with `--rollback` |
| An audit exporter's copy keeps lost records | [Reproduced and fixed](bug-audit-copy-keeps-lost-records.md) | Run |
| The loss of an initial image goes unnoticed after a placement and an election | [Reproduced and fixed](bug-election-ends-belief-in-old-hosts.md) | Run |
| `clock_step_at_recovery_stops_later_restore` | [Fixed](bug-late-node-stops-restore.md), without an operator | Run |
| `late_host_stops_restore_after_clock_step` | [An attestation](bug-late-node-stops-restore.md) replaces the further restore. Open once the store has served (`--served`) | Run |
| `cluster status` does not name a witness set that waits for hosts | [Fixed](bug-status-omits-blocked-witness-set.md) | Run |
| The request for an attestation permits a restart of old store nodes | [Fixed](bug-attestation-permits-restart.md) | Run |
| A restarted witness renews a lapsed lease during a suspension | Open, and not shown to be safe. A deposed leader's uncommitted `RegisterWitness` commits in the new era, but applies before that era's first entry. The witness then gets a table that is still verified, and sets `has_every_floor` | Read |
