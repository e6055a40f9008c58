# The Neutron driver revokes before it commits

Release 0.5 replaced the events with [rows](neutron-driver-follows-rows.md), and changed the [placements](neutron-driver-placements.md).

## Problem

Neutron commits a change and then tells its drivers. It neither rolls back nor retries. With a store that had lost its majority, a 174-line prototype showed two ways to report a revocation that never happened:

| Subscription | Delete a rule | Repeat it | After the store returned |
|---|---|---|---|
| The default, as OVN's driver has | 204 | 404 | Still allowed |
| `cancellable=True` | 503 | 404, which clients take for success | Still allowed |

A third way needs no outage. A reads a group with a new rule, B deletes that rule and gets `enforced` for a write that changes nothing, and A's write then installs it. `If-Match` does not help, because B made no version.

## The fence

| Option | Result |
|---|---|
| Neutron's `revision_number` as `source_revision` | Rejected after reading Neutron 29. One number would have several contents: a revocation is written before Neutron's commit, and a port's DHCP servers are other rows. It also depends on an optional plugin |
| A counter of the driver's own, in Neutron's database | Chosen. Each change increments it in Neutron's transaction, which is also the journal entry. Each writer increments it and reads under its row lock |

A `stale-source-revision` refusal proves only that some greater value is enforced, and after a restore of Neutron's database that can be an older state. So the writer
succeeds only if the journal has recorded a later write's enforcement, and otherwise writes again above the refused value.

## Revoking first

A request stores the grants that it will remove in a row, which every writer subtracts. It enforces that, and deletes the row in Neutron's own transaction. If the row is gone, the commit fails.

| After a failure | Result |
|---|---|
| The worker finishes the deletion | Rejected: another subscriber can veto a port's deletion, and the caller was told of a failure |
| The row is withdrawn, and the grant returns | Chosen. A crashed request's row is withdrawn 60 s after its timeout, and until then Epochwall allows less than Neutron shows |

Port updates have the same flaw as deletions: after a 503, Neutron would show the group as removed, and a client would not repeat the request.

| Option | Result |
|---|---|
| Revoke in `BEFORE_UPDATE` | The request is not yet validated, so a mistyped group id would cut the port's traffic |
| Write the new state inside the transaction | Holds row locks for up to a lease, and grants what may never commit |
| Compute the removed grants in `PRECOMMIT_UPDATE`, raise `RetryRequest`, and revoke in the retry's `BEFORE_UPDATE` | Chosen. It costs Neutron's retry delay, and a replaced group is absent for that moment. The first attempt consumes the request's `If-Match`, so the driver sets it again |

Address groups publish no event before their commit, and a new group's default rules none at all, so SQLAlchemy's flush events cover them. Neutron removes each address in a transaction of its own,
so removing many from a set that a rule names costs one write each.

## Cost

The plan was to send patches, because reading a large group from Neutron is slow. The time is in Neutron's objects, though, and a select of the columns avoids it. Whole writes need no base revision, and repair any earlier miss.
Three runs each, in seconds, on two cores of a busy machine:

| Rules in the group | Creating a rule through Neutron | Deleting one | One whole write by the driver, with its read and its enforcement |
|---|---|---|---|
| 30 | 0.21–0.46 | 0.09–0.12 | 0.017–0.019 |
| 800 | 2.5–2.7 | 0.18–0.60 | 0.031–0.052 |

The comparison reads no content from Epochwall: a resource cannot change without its `source_revision`, so the lists and a digest in the journal suffice.

## Groups across projects

One tenant for the whole cloud would give Neutron's meaning to shared groups, but lose each project's quota and audit trail. With a tenant for each project, a remote group silently missed other projects' members.
The driver keeps the tenants, and refuses only the combinations whose meaning would differ. Two concurrent requests can pass both checks; the result then allows less, never more.

## What failed

- A provisioning block under the driver's own name booted guests, but every live migration hung. Nova waits for `network-vif-plugged`, and during a migration Neutron sends it only for the entity `L2`.
- Two deleted groups that named each other could never be deleted, and kept their rules. A refused deletion now empties the policy first.
- Concurrent first requests to a new Neutron process got 404 from its router, before any driver ran. From reading Routes, a second thread compiles the patterns again while the first uses them. The checks send sequential requests first.
  A client that takes every 404 for success is exposed to that with any driver.

## Evidence

Each of these changes to the driver fails the tests named:

| Change | Fails |
|---|---|
| No `source_revision` | The three `test_late_write_…` tests, each with the access restored |
| Writers ignore the revocation rows | Four tests of rules, groups and ports |
| A stale refusal counts as success | `test_greater_revision_from_before_a_database_restore_is_no_acknowledgement` |
| The commit does not check its row | `test_stalled_request_cannot_commit_a_withdrawn_revocation` |
| An abort without `unless_released` | `test_released_migration_is_not_aborted` |
