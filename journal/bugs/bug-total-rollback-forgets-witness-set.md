# A rollback of every voter forgot a witness set that half of the hosts had missed

- **Found by** the developer of [bug 5's fix](bug-005-forgotten-witness-set.md), a model, as its remainder.
- **Symptom.** Witnesses joined while one of two hosts was down, and were cut off with the other. Every voter's disk was rolled back. A revocation got `200 enforced`, and the cut-off host kept forwarding.
- **Cause.** A recovery waited for half of the hosts, but an installation waited for none, so the two did not have to meet.
- **Model.** `crates/simulation/src/rollback_model.rs` lets four hosts join, leave and miss entries, and takes the image at any time:

  | Hosts that have the announcement before the installation | Hosts that a recovery waits for | Result |
  |---|---|---|
  | None | All | Unsafe, and one dead host blocks every recovery |
  | A majority of the current list | Half, or all | Unsafe: hosts that joined after the image form the majority |
  | All | None | Unsafe. So the wait for hosts after a total power loss cannot be dropped |
  | A majority of each list that an image can have | Half | Safe. Chosen |

- **Fix.** `leader/host_quorum.rs`. An announcement is sent to every session, and the set is installed once a majority of each prefix of the host table has reported it. The first host alone is such a prefix, so
  whenever the fleet has grown by a quarter, `InformHosts` advances every host's position, and `RecordInformedHosts` records which prefixes are covered for good. [Hosts that rejoin](bug-rollback-forgets-set-of-rejoined-hosts.md) needed another fix.
- **Tried and failed.** Keeping the announcement while it waits for hosts: every fence then depends on a set that nobody uses, and the random runs did not converge with one of two hosts dead. It is now
  retired after a lease, and repeated only once the hosts have the first one.
- **Rejected.** Dropping the wait for hosts when a voter has kept running: the lost entries may have removed that voter before the announcement.
- **No fix exists** for three remainders: the image lists no host, hosts lose their `position` too (a host that loses power can forget its last second), or a host returns that the lost entries removed.
  The model fails in each even if all hosts must have the announcement and all must return, because every listed node is then exactly as after a power loss at the time of the image. Only an
  operator's attestation after every power loss would cover them. `rollback_of_voters_and_hosts_forgets_witness_set` shows the second, as an expected failure.
- **Tests.** `rollbacks` and `rollback_model` in the simulation, and `later_hosts_do_not_replace_the_majority_of_an_earlier_list`.
- **Case.** `total_rollback_forgets_witness_set`, also with `--later-host` and `--third-host`. It no longer requires that a set is installed while one of two hosts is down.
- **Cost.** No dedicated witness is added or replaced while half of the hosts are down, until they return or are removed; hosts renew at the store nodes if the set loses its majority. The leader logs that.
  Two new commands and one snapshot record at feature level 3. A growing fleet costs at most five small effects for each host, on average.
