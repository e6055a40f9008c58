# Closing a front end's descriptor blocked the worker

**Found by** the independent tester of clients, a model.

**Symptom.** A vhost-user front end sent a TCP socket with `SO_LINGER` and unsent data in place of an eventfd. The worker stopped for the linger time, and after a `port list` so did the agent.

**Cause.** The worker dropped the last reference. It also did for descriptors beyond its control buffer, and for those in the unread messages of a socket that it closed; the event thread closed such sockets at a stop.

**Fix.** A request reaches the library only if each descriptor is an eventfd or, for memory and the log, a file in memory. Descriptors are first checked with a peek, so a read releases no other kind. The socket and the refused descriptors are closed by a thread of their own, wherever the device is dropped. The port reconnects only after that, so one attachment blocks one thread. A successor checks what it inherits in the same way. By the kernel's source, an exiting process does not linger.

**Tried and failed.** Using the peeked descriptors themselves: a peek also returns those of the next request that has any.

**Tests.** `vhost_user::closing`. **Case.** `lingering_descriptor_hangs_agent`.

**Cost.** One more system call for each read of a request, and a few for each descriptor. A kick or error descriptor must be an eventfd.

**Left, by reading.** An `ip` or `tc` that starts between the receipt and the close can inherit the last reference, which delays `port` commands. A FUSE server that does not answer a flush can delay the process's exit.
