# A reload accepted a flow log that its sandbox could not write

- **Found by** an independent tester, a model.
- **Symptom.** On a host that was upgraded from release 0.3, or with a path outside /var/log/epochwall, the reload succeeded and
  no record was written.
- **Cause.** A successor keeps its predecessor's mounts, and `EROFS` counted as a temporary error.
- **Fix.** A start and a reload refuse a file on a read-only mount, and the error names the restart that applies a changed unit.
- **Rejected.** A metric for a failing output alone: the operator would still read an empty log as "nothing would be dropped".
- **Tests.** `a_file_on_a_read_only_mount_is_refused`. Case: `flow_log_is_lost_in_unit_sandbox`, also with `--other-directory`.
- **Cost.** An agent that has such a path, and so has never written a record, does not start or reload until the path is
  corrected.
