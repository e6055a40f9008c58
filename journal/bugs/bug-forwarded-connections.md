# Forwarded requests could use the descriptors that the log needs

- **Found by** reading, by the independent API tester, a model. It was not shown on real processes.
- **Symptom.** A follower accepted connections up to half of its descriptors. If each has a waiting request, their connections to
  the leader take the other half.
- **Cause.** The limit counted only accepted connections.
- **Fix.** It is a quarter of the unused descriptors.
- **Tests.** `connections_leave_descriptors_for_forwarding_and_for_the_log`.
- **Cost.** Half as many connections on a node with fewer than about 131,000 descriptors.
