# References and descriptions in rule records

## Problem

Rules needed a set or group on each side, a description and a fourth action. A record had one spare flag bit and a one-byte length, and
three things depend on equal rules having equal bytes: deltas compare records, digests hash them, and replicas must agree. Rule sets on
disk had to keep decoding, and plain rules must not grow.

## What a record carries

| Option | Result |
|---|---|
| A number into a table in the rule set | The first plan. Rejected before it was built: a patch and its policy have different tables, so every merge and comparison would have to renumber, and two equal policies with different histories would have different digests |
| A hash of the name | Canonical and short, but a tenant picks the names, so it would need 128 bits and a table to get back to the name anyway |
| The name itself | Chosen. 2 bytes plus the id. Patches, deltas and digests still work on bytes |

The small numbers that an index wants exist only in memory, in a `ReferenceTable` that counts uses. An edit first adds the uses of references
that stay, then removes, then adds new references. Any other order either renumbers a reference whose only rule is replaced, or lets the
numbers pass the limit for a moment. Numbers never travel, so an index keeps its own table.

## Length

A description of 255 characters, which AWS and Neutron allow, takes up to 1,020 bytes. A second length byte would move the id, which every
search reads. No old record exceeds 114 bytes, so the values above 128 now count 16-byte units, and such a record is padded with zeros. The
spare flag marks an extension after the ports. A plain rule keeps its bytes and the format keeps its version.

`rule_benchmark`, old and new alternately, twice each, at a load average of 118 on 32 cores, so only large differences would show. Medians for 100,000 rules:

| | Before | After |
|---|---|---|
| Bytes per rule | 31.0 | 31.0 |
| Apply a one-rule patch | 9.8, 8.3 µs | 7.4, 7.4 µs |
| Decode and validate | 3.1, 1.5 ms | 1.6, 1.6 ms |
| Convert an AWS export | 246, 245 ms | 284, 301 ms |

Descriptions would let a policy reach 130 MB, where everything was sized for 11.4 MB, so a policy is limited to 16 MiB of records. They do travel
to hosts. Keeping them in the store alone would need a second record form and a second digest.

## `pass` in a tie

`pass` is stricter than `allow`, so it could rank between `deny` and `allow`. That would renumber the actions in stored records, or need a mapping in
the classifier's precedence. It ranks last.

## Imports

- An export often names a group that it does not define. Emitting an empty policy for it would make the import erase a real one. `policy import`
  instead creates it only if it is missing, and only if no `deny` or `pass` rule names it, because an empty set would disable such a rule.
- Groups name each other, so no order of writes works. A bulk load would, but only an operator may send one. The import creates the missing policies empty first.
- A Neutron rule has an `ethertype`, and a group has both families. No new field was needed: the VM's side becomes `0.0.0.0/0` or `::/0`.
- A derived rule id hashes the rule without its description, so ids from earlier imports stay the same.
- In an address list `;` starts a comment, as in Spamhaus DROP. A line such as `10.0.0.1; 10.0.0.2` would silently lose an address, so it is refused.
