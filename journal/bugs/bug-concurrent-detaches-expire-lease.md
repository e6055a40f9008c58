# Concurrent port detachments expired the lease

**Found by** the independent tester of the clients, a model.

**Symptom.** Detaching 120 kernel ports at once stopped another VM's traffic for 3 to 4 s.

**Cause.** Each detachment closed two packet sockets on the event loop, which takes about 65 ms.

**Fix.** Devices are opened and closed on another thread. The command waits for the close, so the next attachment finds a TAP free.

**Test.** `detachment_does_not_block_the_event_loop_while_a_socket_closes`. Case: `concurrent_detaches_expire_host_lease`.

**Cost.** None.
