# A restored store listed replaced certificates for a day

- **Found by** the independent tester of the operator's tools, a model.
- **Symptom.** A host was rotated after the backup. After the restore, the operator revoked the listed serial, and the host kept forwarding.
- **Cause.** A node repeated its report only every 12 to 24 hours.
- **Fix.** An agent reports when it gets a session of another history, 20 ms later for each host before it. The other roles, which have few nodes, report every 30 s.
- **Test.** `a_host_reports_its_certificate_to_a_restored_store`.
- **Case.** `restore_lists_replaced_certificate`.
- **Cost.** One short link for each server every 15 to 30 s. The list is still old for up to 5 s after a restore, and 10 minutes with 30,000 hosts.
