# Hosts' states exceeded the message limit, alone or together

- **Found by** the independent testers of the API (references, bug 58) and of stress (addresses), both models.
- **Symptom.** A restarted host with a state of 110 MB never got a session, and the leader grew by gigabytes. After a power loss, 280 states
  of 1.5 MB kept the store suspended.
- **Cause.** A link took 96 MiB, a batch was bounded by count, and the leader rebuilt a state under its lock every 500 ms and for every
  repeated request.
- **Fix.** States over 128 KiB are built one at a time, within a window of 32 MiB that confirmations free, and are not repeated while they
  may be in transit. Batches are split by bytes. The links toward a host, and the link for its inventory, take a message of 1,120 MiB,
  without a larger queue for ordinary messages. A limit on a host's VMs was rejected, because it would block evacuations and leave stored
  states undeliverable.
- **Tests.** `large_states_travel_alone_within_a_window_and_are_not_repeated_while_they_may_be_in_transit`,
  `state_of_a_large_host_passes_every_link_that_carries_it`. Cases: `tenant_references_block_host_restart`,
  `large_vm_addresses_block_host_restart`, `state_batch_blocks_power_loss_recovery`.
- **Cost.** A state is still one message, built under the apply lock, and delays the other messages of its links while it travels. One over
  1 GiB (13,000 VMs of 4,096 addresses on one host) is withheld, so that host gets no session until it has fewer. Relays and agents of 0.2
  keep their 96 MiB.
