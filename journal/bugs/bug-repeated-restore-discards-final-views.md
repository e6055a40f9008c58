# A restart and a repeated restore discarded an agent's final views

- **Found by:** the independent tester of the operator's tools, a model.
- **Symptom:** an agent restarted while a restored store was suspended, and the restore was repeated. The host was unreported. After a restore from the directories of a suspended store, every host was.
- **Cause:** the file was valid only in the history that it named, and a host needed a view of the last source, even if no session had opened in it.
- **Fix:** the file stays valid in a later history if the `position` file shows that the host has had no session since. A source that ends before its restore was verified needs no view, unless some host has one.
- **Test:** `agent_that_has_had_no_session_since_a_restore_keeps_its_views_through_the_next`, `source_that_never_served_needs_no_inventory`.
- **Cases:** `repeated_restore_discards_final_views`.
- **Cost:** none.
