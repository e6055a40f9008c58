# The documented installation left a first-start file that the service could not delete

- **Found by:** a reader of the code, a model.
- **Symptom:** after `store init` as root into a new directory, the file in `/dev/shm` belonged to root. The first start then waited for every address in `stores`, as after a reboot.
- **Cause:** the file goes to the owner of the data directory, which systemd assigns to the service only at its start.
- **Fix:** the package creates `/var/lib/epochwall/store` for the service's user.
- **Test:** none in the repository, because it needs root and a second user. Both ownerships were checked by hand.
- **Cases:** none.
- **Cost:** an empty directory on machines without a store node.

**A new history** (an independent tester of this fix, a model). Its step 2 moved the package's directory aside, so root owned the file again, and the store elected no leader while a dead voter was in `stores`.
The step now moves the contents; the code is unchanged. Case: `moved_directory_leaves_first_start_file_of_root`, which the fix's author changed to follow that step; `--skip-step` is the tester's form, and still fails.
A marker that the service writes in place of the deletion was rejected by reading: if it were removed before root's file, the proof would hold twice.
