# Port scans ended an adoption

- **Found by** an independent tester, a model.
- **Symptom.** 262,145 inbound SYNs in observe mode ended the period, and `enforce` then cut a permitted connection.
- **Cause.** Each remote SYN without a rule was remembered, up to a limit.
- **Fix.** Only the guest's SYN-ACK is remembered. The manual now states the limit.
- **Tests.** `new_epoch_of_an_open_gate_and_port_scans_do_not_end_the_adoption`. Case: `port_scans_end_adoption`.
- **Cost.** None.
- **Remainder.** 262,144 SYNs that an open port without a rule answers still end the period. Forgetting them could restore a revoked connection.
