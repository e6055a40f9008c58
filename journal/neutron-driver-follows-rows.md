# The Neutron driver follows rows

## Problem

The [first driver](neutron-driver.md) subscribed to Neutron's events, and read ids and fields from the requests. An independent tester, a model, found 14 bugs in it (`bugs/bug-neutron-*.md`).
Half had one cause: Neutron changes rows without an event, or with an event that describes the request and not the change.

## Finding the changes

| Option | Result |
|---|---|
| More events: subnets, bindings, and lowercased ids | Rejected. A binding's deletion has no event, and each release of Neutron can add a side effect |
| Database triggers | They see everything, but cannot wait for the hosts before a commit |
| `before_flush`, with the session's lists of new and deleted rows | By SQLAlchemy's documentation, it misses deleted orphans, and foreign keys that the flush fills in |
| The mapper's events for each row | Chosen |

The driver reads a port before the first of its rows changes, and again before the commit. The difference gives the grants to revoke. For a rule or an address, the deleted row is the grant.
Neutron 29 writes none of these tables with a bulk statement. Two cascades in the database matter, and the driver follows both: from a group to the rules that name it, and from a subnet to its addresses.

## Revoking before the commit

| Option | Result |
|---|---|
| Inside the transaction | It holds Neutron's row locks for up to a lease, so a group's other requests wait. It is used only when another plugin has opened the transaction, which the driver cannot repeat |
| In `BEFORE_DELETE` | The request is not yet validated: a deletion that then got 412 had cut traffic |
| Roll back at the commit, revoke, and run the method again | Chosen for every removal. Port updates already did this, through Neutron's retry and its delay |

## Patching the plugin

Enforcement must follow a method's last commit, and ML2 has no event there: a port's `AFTER_UPDATE` precedes its binding. So the driver wraps the plugin's write methods.
A method that is missing from that list still has its removals revoked, and its other changes left to the worker. The package requires Neutron 29, and a renamed method fails the driver's start.

## The random test

`test_random.py` goes through 37 kinds of write in a seeded order. After each, it compares every bound port's verdicts, and every other host's gate, with what Neutron shows. The oracle shares no code with the driver.
One write in seven meets a fault: the store has no majority, the first write arrives late, or the API process is killed. The client then repeats the request, rolls it back, or waits for the worker.
The proxy refuses the workers' comparison, which would hide a miss.

With 0.4's driver it fails at its fourth write. With the new one it found [one more bug](bugs/bug-neutron-hidden-address.md).

## Cost

The median of 12 requests, in seconds, in three alternating runs on a busy machine:

| Request | 0.4 | Now | Added work |
|---|---|---|---|
| Create a rule | 0.11–0.14 | 0.16–0.17 | The quota, and the pending sets |
| Delete a rule | 0.09–0.10 | 0.13–0.14 | A second attempt |
| Create a bound port | 0.41–0.50 | 0.50–0.59 | The port's rows, and the confirmation |
| Move a port | 0.39–0.49 | 0.48–0.58 | The same |
| Remove a port's group | 0.86–0.90 | 0.41–0.44 | None; it no longer waits for Neutron's retry delay |
| Delete a port | 0.22–0.26 | 0.37–0.40 | A second attempt |
