# A takeover loses frames on a busy vhost-user port

**Found by** the vhost-user benchmark: 576 to 12,500 frames at 2M packets/s.

**Cause.** No process serves the rings from the predecessor's suspension until the successor has imported the last changes, mapped the memory and judged its
entries again. A ring of 4,096 descriptors covers 2 ms at that rate.

**Not fixed.** A shorter pause only lowers the loss. To lose nothing, the predecessor must keep draining the rings into shared memory until the successor claims them, and the
successor must deliver that backlog no faster than the guest takes it. That needs a lock between two processes that survives the death of either, and both would write the
dirty-page log. It was not built: a mistake would corrupt a guest's ring, and the machine had no idle cores on which to measure it.

The fix of bug 44 lengthens the pause by the TCP connections that received data during the takeover. That of bug 48 at first added every active flow, 3.6 ms for 32,768, and was changed.

**Case.** `takeover_loses_frames_on_busy_port`, which depends on timing. `scripts/benchmark_vhost_user.py` also shows it.
