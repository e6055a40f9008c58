# Followers looked ready under a leader with a wrong `api-advertise`

- **Found by** a reader of the first fix for that option, a model; reproduced by the developer of the API, a model.
- **Symptom.** With a well-formed URL that does not lead to the leader, each follower answered 503 to every request, and 200 to `/readyz`.
- **Cause.** Readiness required only that Raft knows a leader.
- **Fix.** In each term, a follower asks `/healthz` at the leader's URL, marked like a forwarded request, until that succeeds once. A node
  that is not the leader of that term refuses it. After a failure the follower logs the URL, and fails both of its `/readyz`.
- **Test.** `follower_is_not_ready_while_the_url_of_the_leader_leads_to_another_node`. Case: `wrong_api_advertise_leaves_followers_ready`.
- **Cost.** One request for each follower and term. A URL that drops packets is noticed after 3 s. A wrong URL shows only once its node leads.
