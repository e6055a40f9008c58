# A large whole state delayed every write while it was built

- **Found by** a developer, a model, by reading.
- **Symptom.** A write for another host waited 0.96 s.
- **Cause.** One event built the whole state, under the lock that every write needs.
- **Fix.** The leader builds it in steps of 10 MiB, from a persistent copy of the tables at one revision, and sends it only once it is complete. So no message changes, and no agent sees a partial state.
  A new session or era restarts the build. Later entries follow as effects, as for a state that is slow in transit.
- **Tests.** `large_state_is_built_in_bounded_steps`, `state_that_is_built_in_steps_*`, `new_session_restarts_the_build_of_its_state`. Case: `tenant_references_block_host_restart`, whose state has 110 MB.
- **Cost.** The copy keeps replaced records alive during the build. The list of the host's VM ids is still copied, and the result's size summed, in one step.
