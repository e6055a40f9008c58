# A plug removed the bridge port's isolation, also when it was refused

- **Found by** two independent testers, both models.
- **Symptom.** After a refusal the TAP had default settings, or after one for a full disk a filter that cut its traffic. A
  successful plug lost the settings too.
- **Cause.** The TAP left its bridge before the agent was asked, and the rollback and the uplink both added a new member.
- **Fix.** The TAP stays a member, and up, until the agent has accepted it. The agent removes its filter again if it then fails.
  The uplink's peer gets the member's flags, through its alias so that an interruption keeps them, or Open vSwitch's columns in
  one transaction. A member with static addresses or VLANs is refused.
- **Rejected.** Asking the agent in a dry run, which cannot foresee a full disk. Restoring the member, which would have to know
  every setting.
- **Tests.** `an_alias_keeps_every_flag_and_fits_the_kernels_limit`. Cases: `refused_plug_removes_port_isolation` with its two
  flags, `plug_removes_port_isolation` and `plug_loses_member_settings`.
- **Cost.** A member with learning off, or a locked one, is refused.
