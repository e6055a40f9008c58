# A restart stopped traffic for 25 to 55 ms for each port

**Found by** the independent tester of the clients, a model.

**Symptom.** With 320 kernel ports, a restarted agent forwarded nothing for 17 to 23 s.

**Cause.** The start ran `tc` five times for each port before it started the timer that renews the lease.

**Fix.** The timer and the listeners start first. The filters, which outlive an agent, are renewed by one `tc -batch` while the ports forward.
Renewing them in a background task failed `check_ports.py`, which requires them once the local API answers.

**Test.** `agent_holds_a_lease_and_accepts_migrations_while_it_attaches_its_ports`. Case: `restart_outage_grows_with_ports`.

**Cost.** None.
