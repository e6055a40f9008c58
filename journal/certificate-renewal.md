# Certificate renewal

## Problem

Every node certificate expired after 365 days, and nothing reported it. Established links hid the expiry until a relay restarted, and then no host could reconnect.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Consequence |
|---|---|
| Report the expiry, and leave rotation to the operator | The default still ends in an outage, and 30,000 hosts need new files each year |
| Give the store the authority's key | A stolen store key could create any node, and no revocation would end that |
| An ordinary intermediate authority | The same, until the intermediate is revoked. Each renewal has a new serial, so a thief renews ahead of a revocation |
| An intermediate whose certificates count only beside the original, with the same key, role, id and serial | One revocation covers all renewals, and the issuer cannot create a node. A renewal does not change the key |

## Measurements

At e8e8f63, without link-time optimization, on a 32-core machine with a load average of 11 to 75, one run each.

- `scripts/check_certificate_renewal.py`: with one-minute certificates and 36 relay restarts in 180 s, none of 261,160 probes was dropped.
- `scripts/benchmark_access.py`: 30,000 simultaneous renewals took 202 s, because the leader pauses after each of a node's two requests. One-rule changes
  meanwhile had a p50 / p99 of 2.8 / 18.8 ms, against 3.2 / 8.7 before and 3.5 / 14.1 after. Real agents spread their contacts over 10 minutes.
- In the same run, with 600,000 VMs of which 400 were placed, a cordon took 9 ms, a new token 9 ms, a page of certificates 12 ms, and all 30,000 of them 78 ms.

## A lost renewal

An agent kept the only copy of its renewal in its data directory. After the original's expiry, a host with an empty disk could not start (`empty_disk_loses_renewed_certificate`).

| Option | Consequence |
|---|---|
| Also save it beside the certificate | That directory is read-only under the packaged units, and a diskless host loses it too |
| Accept expired certificates on every link, if the store records a renewal | Relays and agents would need that record, and expiry would no longer be checked by TLS |
| One service that accepts an expired original, and only returns a renewal | Chosen. A renewal is public, so this gives the key's holder nothing new while the recorded renewal is valid |

The server peeks at the ClientHello and selects a second TLS configuration, whose only protocol is that service. So no mistake in the selection can admit an expired certificate to another.
