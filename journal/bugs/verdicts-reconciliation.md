# Verdicts on reconciliation and backups

| Item | Verdict | Evidence |
|---|---|---|
| `store init` as root leaves a first-start file that the service cannot delete | Reproduced and fixed: [journal](bug-first-start-file-of-root.md) | Run: the file's owner, and its deletion by another user. The wait at the first start was only read |
| An interrupted `cluster backup` leaves a `.tmp*` file | Reproduced and fixed: [journal](bug-interrupted-backup-leaves-file.md) | Run |
| A host that joined after the backup and has not connected is not named | No fix for the first run: no record of the restored store names it. A later run lists its claims | Read |
| The reload of an agent of release 0.2 discards its inventory | Known issue: [journal](bug-reload-from-previous-release-before-reconcile.md) | The loss was run; the obstacles to a fix were read |
