# `vm update` of release 0.1 erased later fields

- **Found by** the independent operator tester, a model.
- **Symptom.** The old command exited with 0, and the VM had lost its further NICs, `dhcp_servers` and `additional_macs`.
- **Cause.** It reads the VM, drops the fields that it does not know, and puts it back. A `PUT` resets each omitted field.
- **Fix.** A `PUT` with `If-Match` that omits all five fields of release 0.2 is refused if the VM has one.
- **Rejected.** Keeping omitted fields: a program for 0.2 revokes `serves_dhcp` by omitting it. For that reason an unconditional `PUT` or a bulk load still resets them.
- **Test.** `conditional_put_without_the_later_fields_erases_none`.
- **Case.** `released_client_erases_vm_fields`.
- **Cost.** One read before such a `PUT`. A program that resets all five in that way must name one.
