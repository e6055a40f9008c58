# Certificate requests

**Problem.** `certificate issue` made every private key on the authority's machine, and each had to be copied to its node.

`certificate sign` takes only the public key of a PKCS#10 request, after verifying its signature. It parses the request with `x509-parser`. The parser of `rcgen` returns the
requested names and constraints ready for signing, and refuses a request with an extension that it does not know, although no extension matters here.

## A store node's issuer

A store node also has the key of a [renewal issuer](certificate-renewal.md), whose certificate was in the key file, which the authority no longer writes. The options were judged by reasoning.

| Option | Consequence |
|---|---|
| The authority makes the issuer's key | The more valuable key would still be copied |
| One key for TLS and for the issuer | One request, but a key with two purposes |
| The operator appends a third file to the key file | A forgotten step stops the node, and the key file is edited by hand |
| **Two requests in one file; the issuer's certificate follows the node's in `ID.pem`** | Every role has the same steps. The loader takes the issuer out of the chain, and release 0.3 cannot load the file |

## Signing a request twice

A revocation names a serial. Signing the old request again would give a stolen key a new serial, and the old file is likely still in the request directory.
So `sign --replace` refuses the key of the certificate that it replaces. It cannot know of a certificate that is no longer in the output directory.
