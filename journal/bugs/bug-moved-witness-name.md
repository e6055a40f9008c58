# Replacing voters that kept their names stopped all traffic

- **Found by** the independent tester of the operator's tools, a model.
- **Symptom.** Two voters were replaced within 30 s by machines with the same names and new addresses. Every host lost its lease for 27 s.
- **Cause.** An agent resolved a witness's name only every 30 s, however many renewals went unanswered.
- **Fix.** It resolves the name again, at most once a second, when it sends to a witness that has not answered the previous request.
- **Test.** `a_name_is_resolved_again_once_its_witness_does_not_answer`.
- **Case.** `replaced_voters_with_same_names_stop_traffic`.
- **Cost.** One name lookup for each probe of a dead witness.
