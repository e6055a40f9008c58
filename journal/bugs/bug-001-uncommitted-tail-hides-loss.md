# An uncommitted tail hid a loss

- **Found by** the independent store tester, a model.
- **Symptom.** Two of three disks were lost, and the third ended with 30 entries that had never committed. The store served, answered `200 enforced`, and a host kept forwarding under a lost rule.
- **Cause.** A position was an era and a revision. A later leader of the same era had used the tail's revisions again, so they counted as contained.
- **Fix.** From feature level 3 the lineage records each era's last term, and a position with a later term is lost: that term committed an entry, and the log has none of it. A node needs only
  an upper bound of its entries' terms, so the leader announces its term to each relay, which puts a notice before each update. Reports, renewals, witnesses' tables and takeovers carry the term.
  A body's key includes the term in which its era ended.
- **Compatibility.** No service changed. A term travels in an era's field with the top bit set, and in the unused field of a renewal. A host behind a relay of 0.2 learns terms only from whole states.
- **Rejected.** Ending an era at the last known commit stops the store after ordinary power losses. A jump in revisions at each term breaks the effect log.
- **Tests.** `lineage::tails`, `host_proves_a_lost_change_whose_revision_an_uncommitted_entry_has`. Random runs now lose disks with tails.
- **Case.** `uncommitted_tail_hides_lost_writes`.
- **Cost.** About 25 bytes in each update, one table update for the witnesses at each election, and cold body caches after a recovery.
