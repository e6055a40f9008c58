# The new commands could not prepare an upgrade from 0.1

- **Found by** the independent operator tester, a model.
- **Symptom.** Against a store of 0.1, `cluster status`, `host list`, `vm list` and `vm migrate --cutover` failed with "missing field", after `--prepare` had succeeded.
- **Cause.** Eight response fields of release 0.2 had no default. Later, `cluster status` also asked for hosts in the state `unknown`, which stores of 0.1 and 0.2 refuse.
- **Fix.** They default to empty or false, which is true of a store that lacks them. `cluster status` asks for unknown hosts only if the store counts any, and lists show an open migration without `current_migration`.
- **Test.** `responses_without_the_later_fields_decode`. Only the case covers the filter, since that needs a released store.
- **Case.** `new_client_cannot_prepare_upgrade`.
- **Cost.** The OpenAPI document no longer marks these fields as required.
