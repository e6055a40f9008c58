# The package lowered an administrator's `net.core.rmem_max`

- **Found by** an independent tester, a model.
- **Symptom.** 64 MiB from /etc/sysctl.d/10-network.conf became 4 MiB.
- **Cause.** sysctl.d(5) sorts the files of all directories by name, and the package's began with 30.
- **Fix.** It is 00-epochwall.conf.
- **Tests.** None; the fix is the file's name.
- **Cost.** None.
