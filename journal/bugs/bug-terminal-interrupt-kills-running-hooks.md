# Ctrl-C killed the running hooks

- **Found by** the independent operator tester, a model.
- **Symptom.** Ctrl-C during `host evacuate --hook` ended every hook, and left its migration undecided. `--hook-timeout` left a hook's children running.
- **Cause.** A hook shared the command's process group, and the timeout signalled one process.
- **Fix.** A hook runs in a new session. The timeout signals its process group, and waits for all of it. The CLI forbids unsafe code, and so `pre_exec`: it starts itself under another `argv[0]`, calls `setsid` and executes the hook.
- **Tests.** `hook_runs_in_its_own_session`, `timeout_of_a_hook_ends_its_child_processes`.
- **Case.** `terminal_interrupt_kills_running_hooks`.
- **Cost.** A hook cannot open `/dev/tty`, so a password prompt fails; the command's error says so. A hook that cannot be executed is reported with exit status 127. Hooks need `/proc`.

**Still open** (an independent tester of this fix, a model; no attempt). SIGKILL to the command's process group no longer reaches the hook: `killed_command_leaves_hook_running`, expected to fail.
SIGKILL to the command alone never did. The fix stays, because Ctrl-C is the more common signal.

That tester also found that a hook whose terminal had closed moved the VM, failed on its next output, and so aborted the migration (`hangup_aborts_migration_of_moved_vm`, which alone covers the repair).
A hook's failure after a signal to the command now leaves the migration undecided.
