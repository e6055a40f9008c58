# A connection that reused a moved entry kept the old origin

**Found by** a model, by reading.

**Symptom.** A move missed the end of a TCP connection, and the other side opened a permitted one with the same ports. Removing the new connection's rule did not cut it.

**Cause.** The SYN needed its own rule, but the later segments passed through the old entry.

**Fix.** The VM's SYN or SYN-ACK gives a moved entry the origin that it shows. A remote SYN alone changes nothing, because a blind sender can forge it.

**Tests.** `connection_that_reverses_a_moved_entry_ends_with_its_own_rule`. It was not run on real processes.

**Cost.** One branch for each SYN of the VM.
