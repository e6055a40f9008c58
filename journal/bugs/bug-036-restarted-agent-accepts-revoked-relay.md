# A restarted agent accepted a revoked relay

**Found by** an independent tester who followed leads from reading, a model. The agent forwarded under the rules of another store.

**Cause.** The revoked serials were only in memory, and the next list came from whichever relay answered. Relays had the same gap.

**Fix.** The transport saves the set in `NAME.revoked` for every role, on a thread of its own, and loads it before the first handshake. A node refuses to start with a damaged file.

**Tests.** `a_revocation_survives_an_older_list_and_a_restart`. Case: `restarted_agent_accepts_revoked_relay`.

**Cost.** One new file. False revocations from a stolen relay key also persist, until those certificates are rotated. If the renewal directory is not writable, the node logs that and retries.
