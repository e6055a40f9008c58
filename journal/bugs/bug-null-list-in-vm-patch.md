# A VM patch with a null list changed nothing, and answered `enforced`

- **Found by** a tester's lead (a model); reproduced by the developer of the operator's tools, a model.
- **Symptom.** `{"policies": null}` left the policies attached, although `{"mac": null}` removes the address.
- **Cause.** Null was read as an omitted field.
- **Fix.** Null for any of a patch's six lists gets 400, also in a bulk load and a NIC patch.
- **Tests.** The null patches in `restrictions.rs`.
- **Cost.** A client that sent null for an unchanged list must omit it.
