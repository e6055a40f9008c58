# Keeping one tenant from evicting another's idempotency keys

## Problem

The store remembered the last 500,000 accepted writes of all callers in one queue: 27 minutes at 300 changes/s, but under three
minutes at 3,000. A repeat that came later was applied a second time, which for a `PUT` silently undoes the changes in between. The
repeating tenant had no influence on that time.

## Options

None of these was measured. They were judged by what they guarantee.

| Option | Verdict |
|---|---|
| A fixed number of keys for each tenant | 10,000 tenants times a useful number has no acceptable bound, and a busy tenant would keep fewer keys than the documented 500,000 |
| One limit; the token with the most keys loses its oldest | Idle tokens keep their keys forever. With 10,000 of them, a tenant at its quota would keep 50 keys: a quarter of a second |
| The same, after removing keys by age | Fair, but it also breaks the documented 500,000 for a busy token |
| **Keep the queue, and retain what it evicts until it is 30 minutes old, with that fair eviction** | Chosen. It only adds to the old guarantee |

At 300 changes/s the second table holds three minutes of keys. It fills only above 555 changes/s for half an hour, and then a token
loses keys only while no other has more. The owner is the token, not the tenant: an entry names its token, and only an operator
creates tokens. Ages come from the entries' own timestamps, so a leader's wrong clock can empty the second table but not the first.

## The second table must not decide how an entry is applied

The first design consulted both tables in `apply`. A version 1 snapshot records no author or time, so a replica that loaded one would
retain fewer keys than a replica that had applied the same entries itself. A late repeat would then be applied on one and not on the other.

So `apply` reads only the queue, exactly as before, and the leader reads both tables before it proposes. An accepted request stays accepted,
so that read needs no quorum round. It does need the leader to have applied its log, which a new leader now waits for. A repeat
no longer costs a log entry either.
