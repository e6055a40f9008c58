# A follower with an expired certificate was ready

- **Found by** a developer, a model, by reading. Another reproduced it.
- **Symptom.** `/readyz` on the monitoring port answered 200, although every client rejected the node.
- **Cause.** Established links outlast the certificate, and readiness looked only at them.
- **Fix.** A store node is not ready once its certificate has expired.
- **Test.** `follower_with_an_expired_certificate_is_not_ready`, on real processes.
- **Cost.** Each readiness check looks at the certificate files for a change.
