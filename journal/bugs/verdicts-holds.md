# Verdicts on skipped revisions, holds and repeats

| Item | Verdict | Evidence |
|---|---|---|
| A registration in a recovered tail gives a witness every floor | Reproduced and [fixed](bug-recovered-registration-renews-lapsed-lease.md) | Run: a store node and witnesses in one test process, with and without the rule. Read: Raft saves the vote before it applies |
| A lost write's version matches a surviving write | [Fixed](bug-lost-version-matches-surviving-write.md) for current versions. Epochs and earlier versions have rows below | Run: both tests. Read: `rollback --to` |
| The QEMU driver and `--remove-nics` get 410 for ever | [Fixed](bug-power-loss-blocks-repeated-migration.md) | Run: the hook's repeat, which shares the driver's function, and a wait on a renumbered version. Read: those two callers |
| A script that waits for a 202 gets 410 | No fix for the bare revision, which a lost write may have had. The resource's version can be waited for | Run: `recovered_revisions` |
| A source without a label, and an isolated target | [Fixed](bug-unreleased-source-awaits-isolated-target.md) after a graceful stop. No fix after a crash | Run: the case with and without `--previous`. Read: the crash leaves no evidence |
| A repeated release after a restart | Success cannot be known without the store. The answer is now [unknown](bug-repeated-release-refused-after-restart.md) | Run: the simulation with both decisions, and real processes |
| A leader without witnesses stays, if the other voters' certificates have wrong names | Reproduced; no fix attempted | Run: `wrong_name_handover_blocks_changes --witnesses-only`, and its control |
| A wait for a version confirms a skipped placement | Reproduced and [fixed](bug-skipped-placement-is-confirmed-by-version.md) | Run: the case and its control; the test with and without the fix |
| A skipped staging forgets its idempotency key | Reproduced and [fixed](bug-skipped-staging-forgets-idempotency-key.md) | Run: the case and its control; the test with and without the fix |
| A rollback to a skipped version | Reproduced and [fixed](bug-rollback-matches-surviving-version.md), except after a later restore | Run: the test with and without the fix |
| A lost write's epoch | Open. [Two attempts](bug-lost-version-matches-surviving-write.md) broke a migration that had survived | Run: both, on real processes |
