# Followers answered 503 and looked ready

**Found by** the independent operator tester and the tester of leads, models.

**Symptom.** After the authority was replaced, or with `api-advertise` lacking its scheme, no follower reached the leader's API.

**Cause.** The forwarding client read `ca_file` once. The URL was not checked.

**Fix.** Each forwarded request uses the file's current content. The node refuses a URL that the client would refuse.

**Tests.** `follower_forwards_after_the_authority_is_replaced`, `store_refuses_an_advertised_api_address_that_is_no_https_url`.

**Cases.** `authority_replacement_breaks_forwarding`, `api_advertise_without_scheme_breaks_forwarding`.

**Cost.** One read of a small file for each forwarded request; not measured.
