# A null flag in a VM's `PATCH` was confirmed and changed nothing

- **Found by** an independent tester of the fixes, a model.
- **Symptom.** `source_check: null` or `serves_dhcp: null` got `enforced`. A caller that meant the default, as in a JSON merge patch, kept the permissive value.
- **Cause.** Only lists refused null; these fields read it as omitted. So did `advertises_routers` and `tenant`.
- **Fix.** All four refuse null with 400, also in a NIC's patch and in a bulk load.
- **Tests.** The null fields in `crates/cli/tests/integration/client/restrictions.rs`.
- **Cost.** A client that sends null for an unchanged field must omit it.
