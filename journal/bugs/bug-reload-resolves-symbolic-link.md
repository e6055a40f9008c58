# A reload ran the old target of a symbolic link

- **Found by** the independent tester of the operator's tools, a model. Release 0.2 has it too; the Debian package installs no link.
- **Symptom.** After the link to the binary was replaced, `local restart` exited with 0, and the agent still ran the old release.
- **Cause.** The agent recorded `/proc/self/exe`, in which the kernel has resolved every link.
- **Fix.** It records the path that was given to `execve`, if that leads to the same file and is not under `/proc` or `/dev/fd`.
- **Test.** `successor_runs_through_the_symbolic_link_that_started_this_process`. Case: `reload_ignores_replaced_symbolic_link`.
- **Cost.** None. A running agent of 0.2 keeps the bug, so the changelog gives `agent --take-over` for it.
