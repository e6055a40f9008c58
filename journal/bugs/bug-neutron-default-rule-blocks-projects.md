# One default rule made other projects' requests fail

- **Found by** an independent tester, a model.
- **Symptom.** A default rule that named a shared address group got 201. Each other project then got 400 for a new group, and a new project for its first network.
- **Cause.** The template was validated without the owner of what it names, and each copy of it was refused.
- **Fix.** A default rule can name no address group, and no group but `PARENT`. A copy of a stored one is accepted, and allows nothing if it is inexpressible.
- **Rejected.** Accepting the template for its own project: the others would silently lack the rule.
- **Tests.** `test_default_rule_blocks_no_project`.
- **Case.** `default_rule_blocks_other_projects`, also with `--stored`.
- **Cost.** Such a default rule gets 400.
