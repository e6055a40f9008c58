# Witnesses that move one at a time leave a set without a majority

- **Found by** the independent tester of the operator's tools, a model. Release 0.2 has it too.
- **Symptom.** Two witnesses or voters got new addresses, each after the other's `/readyz`, while a host was dead. That host's changes got 504 until an operator fenced it.
- **Cause.** A set's member is an id with an address. `/readyz` needs only the new registration, so the second move can come before the old set is dropped.
- **Status.** Open; no change of the code was built. The manual now says to wait for the sets, and the case's `--control` follows that.
- **Rejected by reading.** A registration at a new address does not show that the process at the old one has stopped, so it cannot stand for that member.
  Failing `/readyz` until the old set is gone would take every store node from a load balancer after a move of all of them.
- **Case.** `rolling_address_change_blocks_changes`, expected to fail.
