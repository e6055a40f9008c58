# A restored store listed replaced serials of witnesses and relays

- **Found by:** the independent tester of the operator's tools, a model.
- **Symptom:** after a suspension of 150 s, `cluster certificates` listed old serials for minutes.
- **Cause:** a suspended store refuses reports, and each refusal doubled the delay up to 600 s.
- **Fix:** the delay is at most the role's report interval, 30 s for every role but agents.
- **Test:** `server_retries_within_its_report_interval_after_many_failures`.
- **Cases:** `restore_lists_replaced_witness_certificate`.
- **Cost:** one attempt per server every 10 to 30 s during an outage.
