# The documented installation left a first-start file that the service could not delete

- **Found by:** a reader of the code, a model.
- **Symptom:** after `store init` as root into a new directory, the file in `/dev/shm` belonged to root. The first start then waited for every address in `stores`, as after a reboot.
- **Cause:** the file goes to the owner of the data directory, which systemd assigns to the service only at its start.
- **Fix:** the package creates `/var/lib/epochwall/store` for the service's user.
- **Test:** none in the repository, because it needs root and a second user. Both ownerships were checked by hand.
- **Cases:** none.
- **Cost:** an empty directory on machines without a store node.
