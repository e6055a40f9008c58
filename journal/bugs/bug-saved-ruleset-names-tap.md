# A saved ruleset of nftables did not load after a reboot

- **Found by** an independent tester, a model.
- **Symptom.** After `nft list ruleset >/etc/nftables.conf` on a libvirt host, `nft` refused the whole file once an exempt TAP was
  gone. The host then had none of its own rules.
- **Cause.** `nft` lists each interface index as a name, and cannot load the name of a missing interface.
- **Fix.** The set holds each index with bit 30 inverted, which `nft` lists as a number.
- **Rejected.** Exempting by name alone: a name can pass to a filtered domain's TAP while the service is down.
- **Tests.** Case: `saved_ruleset_fails_after_reboot`.
- **Cost.** One more operation in each rule. A loaded copy has outdated exemptions until the service replaces the tables.
