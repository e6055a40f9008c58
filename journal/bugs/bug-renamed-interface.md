# A renamed or moved interface lost its port

- **Found by** two independent testers, both models.
- **Symptom.** After a rename, the port did not return from a restart, and a TAP that was down counted as `open`. After a move to
  another network namespace and back, no frame passed in the state `open`.
- **Cause.** The record had the indexes, and every lookup used the names. A move also unbinds the packet socket.
- **Fix.** Every inspection reads an interface by its index, and the record follows the name. A port with an unbound socket is
  attached again; see [the supervision of ports](../port-supervision.md). So `port plug` with the former name is refused instead
  of deleting the TAP.
- **Rejected.** Renaming the interface back.
- **Tests.** Cases: `renamed_tap_loses_port_at_restart`, also with `--down`, `moved_interface_leaves_port_open` and
  `changed_port_is_not_repaired`.
- **Cost.** None.
