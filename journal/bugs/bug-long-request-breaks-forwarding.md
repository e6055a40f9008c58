# A long URL broke the forwarding of other requests

- **Found by** an independent tester, a model.
- **Symptom.** A follower answered a path of 20,000 characters with 504 after its timeout. With 65,400, it also repeated every other forwarded write.
- **Cause.** A node accepts 128 KiB of headers over HTTP/1.1 and 16 KiB over HTTP/2, which forwards. The follower took that refusal for a lost leader.
- **Fix.** Every node refuses a path, query and `Authorization` header of over 4 KiB with 400. That header counts because spaces around a valid token are ignored. The other forwarded headers already had limits.
- **Tests.** The case.
- **Cases.** `long_request_breaks_forwarding_connection`, also with `--shorter`, which CI runs.
- **Cost.** None: the longest valid request has under 1 KiB of these.
