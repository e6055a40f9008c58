# A relay that is full of primaries denies a host its second link

- **Found by** an independent tester of the fixes, a model, on real processes. Release 0.2 has it too.
- **Symptom.** With two relays and unlisted store nodes, a host beyond its best relay's `--max-hosts` kept one link, although that relay had no secondary. When the other relay hung, the host's change returned 504.
- **Cause.** `assign_roles` gives the best link the primary role, so the host never asks that relay for the secondary one. A relay counts each role separately.
- **Not fixed, and not attempted,** because the last change of the selection caused a regression. The tester proposed to keep a link secondary if its relay has refused before.
  Subscribing as a secondary and then changing the role is no fix: a change of role bypasses the capacity. Through such changes, the tester saw 6 links on a relay with `--max-hosts 2`, against a nominal 4.
- **Case,** expected to fail: `full_primary_role_denies_second_link`.
