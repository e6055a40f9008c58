# `policy convert --from csv --tenant` left references unqualified

**Found by** the independent rules tester, a model.

**Symptom.** The tenant's rule named the operator's set `office`.

**Cause.** Only the ids of policies and sets got the tenant's prefix.

**Fix.** A sheet's references get it too, unless they already have it.

**Tests.** `tenant_qualifies_the_references_of_a_sheet`.

**Cases.** `csv_convert_keeps_unqualified_references`.

**Cost.** A sheet that names an operator's set must be converted without `--tenant`.
