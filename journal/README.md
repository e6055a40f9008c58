# Journal

One file for each design decision: the problem, every option with its numbers, and what failed. A file describes the code of its time. The [manual](../README.md#documentation) describes today's.
[`bugs/`](bugs) has the files about single bugs.

## Start here

- [Where the time goes](where-the-time-goes.md), and [after the redesign](where-the-time-goes-0.4.md)
- [The baseline](baseline.md)
- [100,000 real agents on separate machines](region-on-many-machines.md)
- [What the fixes of release 0.3 cost](cost-of-the-fixes.md)
- [Code reviews](code-review.md)
- [The tuning of release 0.4](tuning-of-0.4.md)
- [Known issues that are limits](limits-that-are-right.md)

## The store and its log

- [Commit latency and elections](commit-latency.md)
- [The Raft log's files](raft-log.md)
- [Replacing a failed leader](leader-failover.md)
- [Which voter leads](leader-placement.md)
- [Voters that return with old disks](returning-voters.md)
- [What proves that a disk is current and whole](disk-proofs.md)
- [A log that lost entries, and restores](lost-history.md)
- [The term in the revision](term-strides.md)
- [Applying entries, and recovering from restarts](recovery-time.md)
- [Large writes, reads and histories](large-writes.md)
- [Loading a fleet, and renewing its leases](fleet-load.md)
- [How rules are stored](rule-storage.md)
- [Restores fail closed](restores-fail-closed.md)
- [Reconciling after a restore](reconciliation.md)
- [Removing hosts](host-removal.md)
- [The audit trail](audit-trail.md)

## The API

- [Canary fleet policies, and transactions](canaries-and-transactions.md)
- [Source revisions, unplacing, and one token for all tenants](source-revisions.md)
- [The path of an API request](api-requests.md)
- [3,000 changes per second](api-pipelining.md)
- [HTTP/2](http2.md)
- [Admitting writes](admission.md)
- [The allocator](allocator.md)
- [Keeping one tenant from evicting another's idempotency keys](api-idempotency.md)
- [Isolating tenants, and listing a large fleet](api-limits.md)
- [Refusals that hide a change](true-refusals.md)
- [Heavy tenants and overload](tenant-isolation.md)
- [Drops and counters through the API](drop-queries.md)
- [How rule files are read](rule-files.md)
- [References and descriptions in rule records](rule-references.md)

## Delivery

- [How a change reaches its hosts](update-stream.md)
- [Stateless relays, and delivery that is reliable end to end](effect-chains.md)
- [Large whole states](large-states.md)
- [A change waits for its own VMs](lagging-ranges.md)
- [What a wide change costs, and what it costs the others](wide-changes.md)
- [Sets, groups and fleet policies as dependencies](set-dependencies.md)
- [Batches of VM writes](group-batches.md)
- [The bursts of a region](region-bursts.md)
- [Repeated fetches collapsed the cold start](body-fetches.md)
- [A fixed window served hosts one at a time](body-window.md)
- [Fair fetches and builds on a host](build-scheduling.md)
- [Large edits travel as deltas](body-deltas.md)
- [A relay's threads](relay-threads.md)
- [A relay paces itself by its hosts' answers](relay-pacing.md)
- [Distribution under load: what collapsed, and what each fix gained](distribution-under-load.md)
- [The leader's capacity](leader-capacity.md)
- [The leader's pipeline and its shards](leader-pipeline.md)
- [Real agents and kernel ports after the redesign](real-agents-and-ports-0.4.md)
- [Keeping leases under overload](overload.md)
- [One host that floods its relay](agent-floods.md)
- [The CPU time of one update in an agent](agent-update-cost.md)
- [An agent's position, threads and idle work](agent-background-work.md)
- [The code stays in small pages](code-in-huge-pages.md)
- [The hosts of a wide change spread their disk writes](position-spreading.md)
- [One object for each policy on a host](shared-policies.md)
- [Latency on one machine](single-machine-latency.md)
- [Links between nodes](transport.md)

## Leases and certificates

- [Who renews a lease](lease-authority.md)
- [Lease clocks](lease-clocks.md)
- [Model-checking the lease scheme](lease-model.md)
- [Witness slots](witness-slots.md)
- [Zone witnesses](zone-witnesses.md)
- [Other lineages: initial images, lost revocations and void commands](other-lineages.md)
- [What 100,000 seeds found in release 0.4](simulation-seeds-0.4.md)
- [A host that hears its relays and cannot send to them](provisional-leases.md)
- [Slow hosts keep their leases](slow-hosts.md)
- [Certificate renewal](certificate-renewal.md)
- [Certificate requests](certificate-requests.md)

## Migrations and restarts

- [The cutover gap of a busy VM](cutover-gap.md)
- [Recovering a migration's source](source-recovery.md)
- [Evidence that a VM was not released](release-evidence.md)
- [When the gate moves in a QEMU migration](qemu-switchover.md)
- [Following libvirt without a token](libvirt-service.md)
- [An abort waits for the hypervisor's copy](aborts-wait-for-the-copy.md)
- [The Neutron driver revokes before it commits](neutron-driver.md)
- [The Neutron driver follows rows](neutron-driver-follows-rows.md)
- [The Neutron driver confirms and fences placements](neutron-driver-placements.md)
- [The migration driver observes the guest's state](driver-observes-guest-state.md)
- [Keeping a stale copy paused](stale-copies.md)
- [Restarting an agent under traffic](agent-restart.md)

## Connections and ports

- [The connection table and the packet loop](datapath-connection-table.md)
- [Re-judging connections after a rule change](datapath-rejudging.md)
- [How workers see a rule change](datapath-snapshot.md)
- [Which entries a full table gives up](connection-eviction.md)
- [Keeping connections through an agent's crash](crash-tables.md)
- [Gaps instead of rule histories](table-gaps.md)
- [When every relay is suspect](suspect-relays.md)
- [Choosing relays](relay-selection.md)
- [Revocation records](revocation-records.md)
- [What passes without a rule](control-exemptions.md)
- [Flow logs](flow-logs.md)
- [Lists of connections, and previews](previews.md)
- [Several NICs per VM](several-nics.md)
- [Observe mode and adoption](adoption.md)
- [Making the agent the only path, and measuring it](real-ports.md)
- [The kernel's flow cache](flow-cache.md)
- [The state of ports](port-state.md)
- [Plugging ports, OVN, and libvirt's bandwidth limits](plugging-ports.md)
- [Checking a port for as long as it exists](port-supervision.md)
- [Isolating a TAP from its creation](new-taps.md)
- [Enforcement times](enforcement-times.md)
- [TCP inside a tunnel](tunnel-offloads.md)
- [vhost-user ports](vhost-user.md)
- [The uplink as a vhost-user front end](uplink-front-end.md)

## The classifier

- [The layout and the batch lookup of the classifier](classifier-lookup.md)
- [Shortening the batch lookup](classifier-check-loop.md)
- [Ending a lookup early, and which rules a packet can skip](classifier-early-exit.md)
- [False candidates and cell searches in large remainders](classifier-false-candidates.md)
- [Edits that never need a build, and cheaper builds](classifier-overflow.md)
- [Which rules go to hash tables, and how the others are bounded](classifier-remainder.md)
- [Fewer probes on the sets that lose to `rte_acl`](classifier-table-choice.md)
- [One lookup for all the sets of an address](set-index.md)
- [Matching rules that name sets](set-lookup.md)

## Formats and releases

- [Extension fields, and a crate for each role](extension-fields.md)
- [Formats and feature levels](feature-levels.md)
- [Upgrading a running cluster of 0.1](upgrade.md)
- [The production build](production-build.md)

## Checks

- [Simulating the protocol](simulation.md)
- [Removing each protocol rule](protocol-mutations.md)
- [One driver for the cases](case-driver.md)
- [The history check](history-check.md)
- [History checks of release 0.1](history-check-0.1.md)
- [The long check, and the check of separate machines on one](checks-on-one-machine.md)
- [What the fuzzers cover](fuzzing.md)

## Benchmarks

- [A load generator that measures milliseconds](fleet-benchmark.md)
- [The production scenario, and what the benchmark itself cost](production-scenario.md)
- [Sets in the fleet benchmark](sets-in-the-fleet-benchmark.md)
- [30,000 hosts on 40 machines](fleet-scale.md)
- [Faults, ten times the rate, and sets at 30,000 hosts](fleet-faults-and-overload.md)
- [Faults of relays and zones, and the return of many hosts](returning-hosts.md)
- [The death of a zone, with shared witnesses](zone-failure.md)
- [The region's final runs, and a collapse after every relay restarts](region-final-runs.md)
- [Reconnection storms: the cause of that collapse](reconnection-storms.md)
- [The final comparison of 0.4 with earlier releases and peers](final-comparison-0.4.md)
- [Measurements of the API, the commands, the links and the store](interface-benchmarks.md)
- [Measurements of the packet path](packet-measurements.md)
- [What closing the wrong answers cost](cost-of-closing-the-wrong-answers.md)
- [Performance of release 0.1, whose relays applied the log](performance-0.1.md)
