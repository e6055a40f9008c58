# Lease clocks

**Problem.** A lease is safe if the holder's clock and the waiting authority's differ by less than the 2% margin. Hosts counted on
`CLOCK_BOOTTIME`, and the leader and witnesses on `Instant` (`CLOCK_MONOTONIC`). The kernel slews both, and chrony's default limit is 8.3%.

`scripts/check_clock_slewing.py` runs one node and real chrony in a QEMU guest, cuts the host off, and revokes a rule. Lease 10 s, loaded machine:

| Binary | Slewed node | Slew | Last forwarded probe, from the acknowledgement |
|---|---|---|---|
| 6bbaf7d | Host | -8.3% | +667 ms (112 probes) |
| 6bbaf7d | Leader | +8.4% | +547 ms (105 probes) |
| Raw clocks | Host | -8.3% | -227 ms (none) |
| Raw clocks | Leader | +8.3% | -255 ms (none) |

## Options

- **A wider margin.** The kernel allows 10% through the tick length and 12.5% through its loop, on each side. Covering that delays every
  change that waits for a silent host by more than half a lease. Not built.
- **`CLOCK_MONOTONIC_RAW` alone.** Right for the authority, where a suspension only lengthens the wait. A host would resume with its lease intact.
- **Raw time plus `CLOCK_BOOTTIME - CLOCK_MONOTONIC`.** Chosen for the host. The two are slewed alike, so the difference is exactly the
  suspended time. A thread can be descheduled between the reads, which would hide or invent a suspension, so the difference is bounded from
  both sides: four reads.

Workers would pay those four reads twice per batch. They read `CLOCK_BOOTTIME` alone and add an offset that they remeasure every 100 µs,
plus the most that slewing can add meanwhile (33 µs). A suspension makes the offset expire at once. One call takes 31 ns, against 29 ns for
`CLOCK_BOOTTIME` alone and 143 ns for the exact reading. The first version returned a constant
bound for each 100 µs, which was too coarse for the workers' time slices.

The kernel has no timer on the raw clock. Timers therefore only wake a node, which then reads the right clock.

## Times that leave a process

Saved connection tables keep `CLOCK_BOOTTIME`: their 60 s age limit protects no promise. The lease clock is the same in every process of a
boot, so a takeover needs no conversion, except from 6bbaf7d. That successor cannot know how the clock was slewed since the lease began, so
`convert_boot_time_to_lease_time` takes the lease's age as a third longer.
