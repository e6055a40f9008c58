# An API URL with a path made followers answer 404

- **Found by** the independent operator tester, a model.
- **Symptom.** With `api-advertise = https://HOST:7443/v1`, a follower answered 404 to a `DELETE` of a VM that forwards. Without a port it answered 503.
- **Cause.** Only the scheme was checked.
- **Fix.** `api-advertise` and a client's URLs may have no path, query or fragment. `api-advertise` needs a port.
- **Tests.** `store_refuses_an_advertised_api_address_that_is_no_https_url`. Case: `api_advertise_with_path_gives_not_found`.
- **Cost.** Port 443 must be written out in `api-advertise`. A proxy cannot serve the API below a path prefix.
