# While large policies fanned out, a relay fetched nothing else

- **Found by** the independent stress tester, a model.
- **Symptom.** Three replacements of 11.5 MB on 200 hosts stalled unrelated placements, and a restarted host, for up to 12 s.
- **Cause.** A relay started no fetch while 32 MiB of bodies waited for hosts, because a body's size is unknown until it arrives.
- **Fix.** Three size classes have 32 MiB each. A body that arrives at a full class goes into the cache, and is served from there, or
  fetched once more, when the class has room.
- **Tests.** `large_bodies_that_wait_for_many_hosts_block_no_smaller_fetch_and_are_all_served`. Case:
  `waiting_large_bodies_block_small_fetches`.
- **Cost.** Up to 64 MiB more memory on a relay. Bodies over 2 MiB still wait for each other.
