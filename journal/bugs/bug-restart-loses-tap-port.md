# A start during the predecessor's exit forgot ports with TAP uplinks

**Found by** the independent tester of the clients, a model.

**Symptom.** One or two of 20 ports failed with EBUSY, and stayed detached.

**Cause.** An exiting process can release its lock before its TAP devices, and any error of a reattachment was final.

**Fix.** A port is forgotten only once an interface is deleted. Any other is retried, and listed as not attached meanwhile.

**Test.** `port_that_cannot_be_attached_again_is_listed_as_such_and_retried`. Case: `restart_loses_port_with_tap_uplink`, which counts only attached ports, because the others are now listed too.

**Cost.** A port that can never be attached is retried every 5 s until `port detach`.
