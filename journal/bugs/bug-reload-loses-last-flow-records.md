# Each reload lost the last flow records of a VM in observe mode

**Found by** an independent tester, a model.

**Symptom.** The last 20 ms of records were lost uncounted, and the old process blamed its output after 500 ms.

**Cause.** After the takeover the predecessor leaked the lock of its state, and flushed the log. The log's thread needs that lock to name a `deny` rule.

**Fix.** It releases the lock. No task can use it, because the event thread does not yield again before the exit.

**Rejected.** Leaving those rules unnamed: the records would differ from all others.

**Tests.** The case `reload_loses_last_flow_records`.

**Cost.** None. The old process exits up to 500 ms sooner.
