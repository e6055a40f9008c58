# A takeover of a stopping agent

**Found by** the independent lease, fencing and packet testers, all models.

**Symptom.** After SIGTERM and `agent --take-over`, two hosts forwarded one VM, a delayed `End` gave false acknowledgements without limit,
or the host had no VM and no port and looked healthy.

**Cause.** A stopping agent forgets its VMs, closes its ports and asks for its session to end, and it still passed that session on. The log ended
sessions without a floor, so the witnesses kept renewing them. The successor took its ports from `ports.json`.

**Fix.**
- A stopping agent is not resumable, answers `ShuttingDown`, and refuses a takeover that has begun. A second `shut_down` only waits for the first.
- Releases 0.1 and 0.2 do not say that they are stopping, so a successor that inherits no VM from them abandons the session.
- At feature level 3, every end of a session (`End`, an abandoned secret, `host remove`, an expiry) raises the floor that bars it.
- After a takeover, each recorded port that the datapath lacks is attached again or forgotten.
- Takeover format 3 also carries the hosts whose connection tables a target still awaits.

**Tests.** `takeovers.rs` and `11-takeovers.toml` in the simulation, whose random runs now include a takeover of a stopping agent, and
`successor_of_a_stopping_agent_opens_its_own_session_and_keeps_the_connections`. The grant model's witness keeps the first lease table, or the
new floor would hide the states in which an expired agent still acts.

**Cases.** `takeover_of_stopping_source_reopens_released_epoch`, `delayed_end_leaves_host_unfenced`, `takeover_of_stopping_agent_loses_vms`,
`takeover_of_stopping_agent_loses_ports`.

**Cost.** One lease table update for each ended session. A host without VMs gets a new session in the upgrade. Takeover format 3; format 2 is
still read and served.
