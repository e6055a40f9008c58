# Two repairs drop permitted traffic

**Found by** an independent tester of those repairs, a model. Each is a regression, and is **open**, with no further attempt.

| Case, expected to fail | Cause | Why the change stays |
|---|---|---|
| `rolling_relay_restart_drops_partitioned_hosts --fast` | While a link is missing, every second attempt goes to a relay that has refused less, which may be unreachable | The earlier choice left a host on one link for good behind full relays |
| `past_full_directory_drops_flows_of_intact_vm` | One failed write removes the host-wide marker until the next start or reload, so a crash counts as the loss of every table | Without it, a revoked flow reopens |
