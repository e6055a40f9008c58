# After a rotation, a revocation missed the node's links

**Found by** the independent operator tester, a model. The operator revoked the listed serial, and the host kept forwarding and the voter kept voting.

**Cause.** A link keeps the serial of its handshake. A rotation closed no link, but replaced the serial that `cluster certificates` lists.

**Fix.** A node that loads a certificate with a new serial closes its links, and fails the handshakes that began with the old one. That precedes its report of the new serial. A renewal keeps the serial, and closes nothing.

**Rejected.** Closing the links when a node learns of its own revocation: a host may confirm that revision first, and then keeps its lease.

**Tests.** `no_link_outlasts_the_revocation_of_a_rotated_certificate`. Case: `revocation_after_rotation_keeps_links`.

**Cost.** Each rotation reconnects the node, so its peers must already trust the new certificate's authority. Whoever has stolen the old key keeps its links until that serial is revoked too.
