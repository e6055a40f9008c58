# An import gave a new port the groups of the deleted port that had its address

- **Found by** an independent tester, a model.
- **Symptom.** The new port reached a database that no rule of either export opened to it, without a warning.
- **Cause.** An import deletes no VM, and never read the existing ones.
- **Fix.** It refuses a file that gives another VM of the tenant the address of a member which the file lacks, and warns of each other such member.
- **Rejected.** Deleting those VMs: a file may have only some of a cloud's ports.
- **Tests.** `address_of_an_absent_member_is_not_given_to_another_vm`.
- **Cases.** `import_gives_reused_address_groups_of_deleted_port`.
- **Cost.** An import of only some ports prints that warning.
