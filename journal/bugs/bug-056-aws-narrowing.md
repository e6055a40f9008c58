# The AWS converter narrowed rules without a warning

**Found by** the independent rules tester, a model.

**Symptom.** A group without `IpPermissionsEgress` lost its egress rules, and AH from a group lost IPv6.

**Cause.** The field defaulted to empty. A reference was split by family only if the rule would otherwise be refused.

**Fix.** The field is required, and every extension header's rule is split by family, so that its IPv6 half gets the warning.

**Tests.** `aws_export_is_not_narrowed_silently`.

**Cases.** `aws_import_narrows_silently`.

**Cost.** A projection must keep `IpPermissionsEgress`.
