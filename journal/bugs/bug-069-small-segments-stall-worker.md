# A small segment size stalled a shared worker

**Found by** the independent packet and migration testers, models.

**Symptom.** One guest's frames with a segment size of 1 delayed another tenant's packets by up to 1.3 s.

**Cause.** The kernel segments a frame within the worker's system call, and nothing limited the count. The port's own segmentation had a limit for each frame, but none for a turn of 64 frames.

**Fix.** The filter drops a frame of more than 1,024 segments. A turn handles at most 1,024 segments in each direction; the port keeps the rest of the batch, unfiltered, for its next turns, and receives smaller batches meanwhile. A takeover waits up to 10 ms for those turns.

**Tests.** `a_turn_makes_at_most_1024_segments_and_the_other_frames_follow_in_order`, `a_segmentation_passes_only_if_it_describes_its_frame`.

**Cases.** `small_segment_size_stalls_worker`, `tunnel_segments_stall_worker`.

**Cost.** One byte is read of each received frame. A stream of 64 KiB frames is received 11 at a time instead of 64, and the excess of its first batch is copied once more.
