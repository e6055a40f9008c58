# Forged UDP requests filled the table with streams

**Found by** a developer, a model, by reading.

**Symptom.** Forged requests to a service that answers, each repeated after 2 s, blocked the VM's new connections for 180 s.

**Cause.** A stream was never evicted, and UDP has no evidence that its sender saw a reply.

**Fix.** Streams that the remote side opened are protected only up to half of the room that the other unevictable entries leave. Later ones keep their timeout, and form an eviction class of their own. A fixed half of the table was rejected, because a table that TCP half fills could still be blocked. Evicting any inbound stream was rejected, because a flood would displace the older, real ones.

**Tests.** `inbound_streams_leave_half_of_the_room_to_new_connections_and_displace_no_older_stream`. Case: `forged_udp_streams_fill_table`.

**Cost.** One bit for each entry. A full table can evict a real inbound stream beyond that share. A move decides anew which streams are protected, in the order of the table.
