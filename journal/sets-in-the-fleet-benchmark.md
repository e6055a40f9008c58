# Sets in the fleet benchmark

## A layer over the schedule

Runs with and without sets had to be comparable, and the run without had to stay the earlier workload. Drawing references while
generating would have shifted every later random number. The sets are therefore added to the finished workload. With `--without-sets`
the files at 300 hosts equal the earlier ones byte for byte. The price is that the layer rewrites replacements and attachments, so that they keep its rules and groups.

A membership change is compared with a one-rule change that reaches as many hosts. Creations and deletions cannot serve: they change
several groups, and a creation also fetches and indexes policies. So some policies each name one group without rules and one set, which no
other policy names. Membership, set and rule changes visit those policies in the same order.

The widest policy has exactly 50,000 VMs at 30,000 hosts. Had it named itself, the next creation would have been refused.

## The first rate doubled the load

The layer began with one wide change per second, to get 25 samples of each of four labels. Updates per host and second, counted in the
schedule for 2,000 hosts:

| Source | Updates |
|---|---|
| The wide changes without sets | 0.80 |
| `fleet_edit`, `fleet_set_edit` | 0.50 |
| `wide_membership`, `wide_one_rule` | 0.42 |
| Deletions that change a wide group; creations | 0.31; 0.15 |

Narrow changes add about 0.7 at 30,000 hosts. So the runs with and without sets compared about 2.9 updates with 1.5, and the operator changed every VM
43,200 times a day. The default is now one such change in 5 s, which gives about 2.2. `--wide-set-interval 1` is the earlier schedule: it
dropped traffic at 30,000 hosts ([fleet-faults-and-overload.md](fleet-faults-and-overload.md)), and a lighter default does not fix that.

## Loading groups

**The store is linear.** `measure_state --production-fleet --duration 0`, mean time to apply 5,000 placed VMs, one run each on a busy machine:

| VMs | Largest group | Without sets | With sets |
|---|---|---|---|
| 150,000 | 12,500 | 28 ms | 53 ms |
| 600,000 | 50,000 | 35 ms | 42 ms |

**The fleet was not.** A request of placed VMs edits groups on the hosts of all earlier requests. At 1,000 hosts there are four requests, which
hides that. With the requests cut to 167 VMs there are 120, as at 30,000 hosts. Seconds until every gate was open, alternately, at a load average of 55 on 32 cores:

| Loader | Runs |
|---|---|
| Placed VMs in one pass | 9.1, 9.3, 13.9 |
| All VMs unplaced, then placed (chosen) | 5.9, 8.2, 6.8 |
| Without sets | 8.5, 7.5, 11.6; earlier 5.7 and 4.8, beside 11.0 and 9.7 for one pass |

The store cannot defer those edits, because each request's acknowledgement covers them. The API's page gives the same order as advice.

## The check on real ports

Its first run lost a new VM's first ARP request. The port had forwarded the frame. The test's own bridge had not enabled its new port yet.
The check now waits for the bridges before it creates the VM.
