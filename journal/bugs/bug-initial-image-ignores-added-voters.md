# An image from before the first start ignored added voters

- **Found by** the developer of [bug 3's fix](bug-003-recovery-ignores-added-voters.md), a model, by reading.
- **Symptom.** A cluster had grown to five voters. One returned with its disk as `store init` left it, and two with empty disks. They served as an empty cluster, although `--stores` named the other two.
- **Cause.** The first start may list nodes that do not exist yet, and any log that ended at index 0 counted as a first start.
- **Fix.** `store init` leaves an empty file in `/dev/shm`, named after the node's random Raft id, and the first process deletes it. Only that process makes a start the first. No disk image holds the file.
- **Rejected.** Waiting for every address at the first start too: a first start of release 0.2 with a spare address would no longer work.
- **Test.** `only_the_first_start_of_an_initial_directory_ignores_a_silent_address`. **Case.** `initial_image_ignores_added_voters`.
- **Cost.** If the node reboots or restarts between `init` and the first election, or `init` ran in another container, the first start waits for every address in `--stores`, and names the missing ones.
