# Each revocation sends every host all revoked serials

- **Found by** the independent tester of the operator's tools, a model. Release 0.2 has it too.
- **Symptom.** With 3,000 revoked serials, one more revocation or one new relay sent a host 200 to 300 kB. No delayed change was shown.
- **Cause.** The directory of relays contains the whole list, and serials never leave it.
- **Status.** Open, with no attempt. A relay could send a host of 0.3 only the serials that its link has not carried.
- **Case.** `revocation_list_is_resent_to_every_host`, expected to fail.
