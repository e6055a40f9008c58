# A bulk load of 9 MB closed the leader's relay links, and was never enforced

- **Found by** the independent tester of histories, a model.
- **Symptom.** The load returned 504, and the leader closed a relay's link 165 times for a message of 157 MB.
- **Cause.** Each host's effect had its own copy of the shared edits, and batches and queues were bounded by count alone.
- **Fix.** An entry builds effects up to 16 MiB; its remaining hosts get their whole state, which names bodies. A batch for a relay has at
  most 4 MiB or one effect, and a relay's queue for a host 16 MiB. A retransmission's budget and delay count its bytes.
- **Tests.** `hosts_beyond_the_size_limit_of_an_entry_get_their_whole_state`, `queue_of_a_link_is_bounded_by_bytes`. Case:
  `bulk_edit_exceeds_link_message_limit`.
- **Cost.** Those remaining hosts fetch and index the policies instead of patching them.
- **Later.** The case dropped traffic on a loaded machine. A whole state that was built before the next entry announced each policy with its edit, so each of the 30 omitted hosts got 9 MB after all, on both of its routes,
  and outside the window of large states, whose estimate has no edits. The leader closed its relay links at 276 MB, again and again until another write. On an idle machine the links drained in time.
  A whole state now carries no edit (`whole_state_omits_the_edits_that_exceeded_the_size_limit_of_its_entry`). On one core beside four busy loops, the load had timed out after 30 s, and now takes 15 s and closes no link.
