# Frames that a NIC had merged without a deferred checksum were lost

- **Found by** an independent tester, a model.
- **Symptom.** With `rx-gro-list`, merged UDP reached no guest, and merged TCP no vhost-user guest.
- **Cause.** The filter accepted such a frame, but a packet socket refuses its UDP form, and the port's segmentation needs a deferred checksum.
- **Fix.** The port copies the frame, writes the pseudo-header sum, and transmits it like a sender's offloaded frame.
- **Tests.** `merged_frame_without_a_deferred_checksum_is_transmitted_with_valid_checksums`, `a_merged_frame_reaches_a_driver_with_a_deferred_checksum`. Cases: `kernel_port_loses_merged_frames`, `vhost_user_port_drops_merged_frames` (also `--tcp`, `--offloads`).
- **Cost.** One copy of each such frame.
