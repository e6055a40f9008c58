# One deleted TAP left every later hot-plug unfiltered

- **Found by** an independent tester, a model.
- **Symptom.** After Nova's steps for a port that the guest did not release, each new TAP stayed up without a port.
- **Cause.** Setting the missing TAP down failed, and that error left the loop over the interfaces on every retry.
- **Fix.** The service first disables every NIC without a port, and waits for nothing while it does. It then plugs each by itself,
  those that have failed before last, and repeats a failed plug only after ten times its duration. Unplugging continues after an
  error too. It no longer creates a TAP for a running guest, which QEMU would not have.
- **Rejected.** Ignoring only the missing device: any other error would have had the same effect.
- **Tests.** Case: `deleted_tap_blocks_later_hot_plugs`, also with `--script`.
- **Cost.** A plug that has failed slowly is repeated up to 30 s later.
