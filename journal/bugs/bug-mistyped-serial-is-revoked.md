# A mistyped serial was reported as revoked

- **Found by** an independent tester, a model.
- **Symptom.** The command printed "revoked" and exited with 0, while the stolen key kept its links.
- **Cause.** Any hexadecimal number was stored, and the answer named no node.
- **Fix.** The API refuses the authority's serial, and one that has the first or last 14 digits of a node's without being equal, with 422 `unknown-serial`. The answer names the node. For any other serial, the command says that no node is known to use it.
- **Rejected.** Refusing every unknown serial: the manual tells operators to revoke a replaced serial after it has left the list, and a key can be stolen before it is installed.
- **Tests.** `only_the_serial_of_a_node_is_reported_as_revoked`. Tests that revoke a serial which may not be reported yet now expect "refused from now on".
- **Cases.** `mistyped_serial_is_reported_as_revoked`, also with `--authority`.
- **Cost.** One scan of the certificates for each revocation.
