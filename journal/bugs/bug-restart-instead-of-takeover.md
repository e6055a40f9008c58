# An agent that restarted in step 5 of the upgrade from 0.1 found no relay

- **Found by** the independent operator tester, a model.
- **Symptom.** The host dropped all traffic, and logged `NoApplicationProtocol`.
- **Cause.** Its `relays` listed only relays of 0.1, which share no protocol with it, and 0.1 saves no address of a store node.
- **Fix.** Step 2 of the procedure adds the store nodes to each agent's `relays`. No code changed, since the host has no other source of an address.
- **Tests.** Case: `restart_instead_of_takeover_strands_agent`, which follows the new step. With `--skip-step` it still fails.
- **Cost.** One more edit on each host.
