# A tenant's quota did not count the bytes of its rules

- **Found by** an independent tester, a model, by reading. No case has run it on real processes.
- **Symptom.** 2,000,000 rules with descriptions of 1,024 bytes fit the default quota, and take 2 GB on every store node.
- **Cause.** The quota counted only rules.
- **Fix.** From feature level 3, a tenant's write that enlarges a policy is refused beyond 256 bytes for each rule of the quota, and never
  below 512 MB. Writes that do not enlarge a policy always pass.
- **Tests.** `tenant_cannot_grow_its_rules_beyond_the_bytes_of_its_quota_but_can_shrink_them`.
- **Cost.** A tenant with more needs a higher `max_rules`.
