# A change waits for its own VMs

## Problem

A host reported one applied revision. While any VM on it waited for an index, every later change on that host waited too: a one-rule change
took 190 to 2,400 ms beside a neighbour's large policy, against 5 ms alone.

## Reports

| Option | Result |
|---|---|
| Exceptions by policy | Wrong. A VM that waits for policy B also lacks a later edit of its policy A |
| Exceptions by VM, as (VM, revision enforced through) | Correct, but the leader must prove that a change was unrelated to that VM at the change's revision, so it would keep each change's VMs or old attachments |
| **Ranges of revisions that some open gate lacks** | Chosen, on paper |

The agent receives its effects one by one, so it knows exactly which revisions touched a lagging VM. Each of that VM's queued versions gives one range: from
after the host's previous effect to the version. No other change of the host is inside it. After a whole state, the same formula gives a wide range,
which is the safe answer. The leader's rule is one line, and knows nothing of VMs: a change is confirmed if it is at most `received` and in no range.
Beyond 64 ranges the oldest are joined, which only makes more changes wait.

## Who closes a lagging gate

The agent used to close it after half a lease, on a timer that had to know whether a relay was reachable. Now only a floor does. The leader raises
one when a change is a lease overdue, the witnesses refuse a renewal below it, and the agent closes the lagging gates when a third of its lease is
left. Without a leader there is no floor, so an outage closes no gate, and the timer's special cases are gone.

## Staging

A write whose delta cannot be patched, or that brings a policy of 2,048 rules or more to a host, first logs a preparation. It is an effect like
any other, hosts list it as `preparing` until the body is indexed, and the commit only switches indexes. It never raises a floor. It gives up on a host that has not
received it in 250 ms, and on all after 10 s; such a host builds afterwards, and lags alone.

The key of a staged upload is the revision of its preparation, not of its first entry. With the latter, a follower that was still applying chunks would have served
half of a policy under a valid key.

## What each part gains

Reports and staging were built together, and have not been measured apart. [build-scheduling.md](build-scheduling.md) has fair builds alone, on the old
protocol: the neighbour's p99 fell from 2,369 ms to 38–73.
