# After a revocation that timed out, a refused one entered the log

- **Found by** an independent tester, a model, by reading. A developer reproduced it with slow disks.
- **Symptom.** The only two operator tokens revoked themselves, and both requests timed out. The log refused the second, so that token stayed valid. But a restarted
  node without a leader gave it no `cluster status`.
- **Cause.** The timeout released [the lock](bug-concurrent-token-revocations.md) while the first entry was pending, so the second passed its check.
- **Fix.** After a revocation without a result, the next one first commits an entry that changes nothing.
- **Tests.** `revocation_after_a_cancelled_one_waits_for_the_log`. Case: `timed_out_revocation_blocks_status`.
- **Cost.** One log entry after such a timeout.
