# A leader whose certificate clients rejected kept leading

- **Found by** the independent operator tester, a model.
- **Symptom.** Once the leader's certificate had expired, or if it lacked the host of `api-advertise`, every command on every node exited with 7.
- **Cause.** Established Raft links outlast a certificate, and check no host name. Nothing made such a leader hand over.
- **Fix.** The leader makes a TLS handshake with its own URL every second. If verification fails, it probes the other voters. With a wrong name it
  transfers the leadership to a trusted one. With an invalid chain it can open no link, so it resigns and abstains. Both need a trusted voter, and a majority
  with valid chains. A handover for more relays skips a voter that would hand back. A follower's 503 names the forwarding error.
- **Tests.** `leader_hands_over_*` in `certificates.rs` and `api_certificates.rs`. Cases: `leader_with_untrusted_certificate_blocks_api`, also with `--missing-name`, and `rejected_certificate_causes_no_repeated_handovers`.
- **Cost.** One handshake per second on the leader, and up to 250 ms before a handover for more relays. Attempts back off to one per minute.
- **Rejected.** Handing over after a failed connection: where no node reaches its own public address, the leadership would circle. A blocked port has
  [another fix](bug-blocked-api-port-keeps-leader.md). Failing the leader's `/readyz`: clients may use another name, and it may be the only node that serves.
