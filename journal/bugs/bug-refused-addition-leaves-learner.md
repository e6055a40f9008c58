# A refused `add-voter` left a learner

**Found by** the independent operator tester, a model. The command exited with 4, and the stopped node stayed a member.

**Cause.** The learner's entry was committed before the refusal.

**Fix.** A call that added the learner removes it before it refuses. If the learner runs and only lags, it stays, and the outcome is reported as unknown.

**Tests.** `a_refused_addition_leaves_no_learner`. Case: `refused_add_voter_leaves_learner`, in which the voters now list the new node.

**Cost.** One more entry.
