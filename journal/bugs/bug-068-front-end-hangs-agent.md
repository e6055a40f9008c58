# One vhost-user front end hung the agent, or failed every takeover

**Found by** the independent migration tester, a model.

**Symptom.** A request with 33 descriptors, or a full and blocking call eventfd, stopped the worker and then the agent. A shrunk memory file failed each takeover of the host.

**Cause.** The `vhost` crate spins when the kernel has dropped a message's descriptors. `O_NONBLOCK` belongs to the open file, which the front end shares. The successor treated any failed mapping as its own failure.

**Fix.** The port reads each request itself, and passes it to the crate through a socket pair that ends after it. It signals an eventfd through the completion of an asynchronous poll, which cannot block; a `poll` before a `write` would leave a race, and an eventfd supports neither `RWF_NOWAIT` for writes nor being opened again. A successor disconnects a front end whose memory it cannot map, unless it lacks memory or descriptors itself. All front ends together map at most 64 TiB, so they cannot exhaust the address space.

**Tests.** `an_invalid_request_disconnects_its_front_end`, `a_full_blocking_call_eventfd_does_not_stop_the_worker`, `a_takeover_disconnects_only_the_front_end_whose_memory_has_shrunk`.

**Cases.** `vhost_user_request_hangs_agent` with both requests, `truncated_memory_blocks_takeover`.

**Cost.** An interrupt is an `io_submit` instead of a `write`: 0.84 µs against 0.29 µs in a C loop. A polling driver gets none. The kernel frees the context when the process exits, which took 60 to 67 ms on a busy machine, and delays the next start of an agent with vhost-user ports after a stop or a crash. vhost-user ports need `CONFIG_AIO` and an eventfd as the call descriptor.
