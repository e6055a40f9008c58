# `certificate sign` gave a revoked key a new serial

- **Found by** an independent tester, a model.
- **Symptom.** An old request file was signed again, and the stolen key got a session.
- **Cause.** The command knew only the certificate in its output directory.
- **Fix.** The authority's directory lists each signed key in `signed-keys`, under a lock, and no key is signed twice. A command that replaces a certificate adds its keys, so those from release 0.4 are known from then on.
- **Tests.** `key_is_never_signed_again_after_its_certificate_is_gone`.
- **Cases.** `old_request_revives_revoked_key`, also with `--new-directory`.
- **Cost.** The authority's directory must be writable, and a lost certificate needs a new request. A key whose certificate was gone before the upgrade is unknown.
