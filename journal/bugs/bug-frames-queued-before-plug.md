# A bridging script delivered denied frames at each migration

- **Found by** an independent tester, a model.
- **Symptom.** The guest on the target received 15 to 46 flooded datagrams that no rule allowed.
- **Cause.** libvirt runs an interface's script before the hook `start`, and the TAP's queue kept what the bridge had flooded
  meanwhile.
- **Fix.** The hook `prepare` refuses any script but `libvirt-isolate`. The hook `start` refuses a TAP that is in the bridge, as
  through an earlier record of Open vSwitch.
- **Rejected.** Emptying the queue by resizing it to zero: an interruption would leave a TAP that passes nothing.
- **Tests.** `only_the_isolation_script_is_accepted`. Case: `frames_queued_before_plug_reach_guest`. The step
  `fail_start_after_script` of `check_libvirt.py` used the script /bin/false to fail between the two hooks, and now uses a missing
  TAP device.
- **Cost.** A filtered domain with another script no longer starts.
