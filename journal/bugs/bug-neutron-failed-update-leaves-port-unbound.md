# A failed update left its port unbound

- **Found by** an independent tester, a model.
- **Symptom.** After a 503 for a move or a staging, the port stayed `unbound`. The former host forwarded, the new one did not, and the sync exited with 0.
- **Cause.** The driver raised its error between ML2's two commits, which skipped the binding. It then took `unbound` for a binding in progress, and dropped the journal's entry.
- **Fix.** It enforces once the plugin's method has returned. An unbound port with a host stays pending, and the worker binds it, which also covers a crash between the commits.
- **Rejected.** Binding from any request that sees such a port: it would fail a concurrent activation.
- **Tests.** `test_failed_update_is_stored_with_its_binding`, `test_worker_completes_a_binding_that_a_crash_has_left_unbound`.
- **Case.** `failed_port_update_leaves_port_unbound`, also with `--profile`.
- **Cost.** The sync cannot load the plugin, so it needs the workers for such a port.
