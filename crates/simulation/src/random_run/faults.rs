//! Chooses the faults of a run.

use std::time::Duration;

use epochwall_lease::LeaseCommand;
use epochwall_state::command::Command;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use strum::VariantArray;

use super::{Profile, Run, choose};
use crate::cluster::{Cluster, Exit, Fault, NodeId};

#[derive(Clone, Copy, Debug, VariantArray)]
pub(super) enum Kind {
    StopAgent,
    StopRelay,
    StopWitness,
    StopLeader,
    RestartWitnesses,
    StoreOutage,
    Pause,
    Block,
    /// A node loses its links to every node of one role, in one direction or both.
    CutRole,
    IsolateHost,
    IsolateNode,
    Partition,
    /// A host and some relays and witnesses lose the rest of the cluster, so that its lease may go on.
    PartitionFromStore,
    /// A host and the leader lose the rest of the cluster.
    PartitionWithLeader,
    StallStore,
    StallShard,
    StallBuilds,
    /// A host stalls again and again, which leads to probation.
    Stutter,
    SlowRelay,
    Duplicate,
    Elect,
    BreakLink,
    Replay,
    ForceExpiry,
    Restore,
    LoseDisks,
    ChangeLease,
    ChangeSlots,
    /// A witness starts on another machine, and sometimes the operator releases its slot.
    MoveWitness,
    /// Ends most of the current faults early.
    Repair,
}

const EXITS: [Exit; 4] = [Exit::Crash, Exit::PowerLoss, Exit::Shutdown, Exit::Upgrade];
/// Above the maximum lease of the runs that restore.
const RAISED_LEASE: Duration = Duration::from_secs(10);
/// More than the entries that are usually lost, so that only their term shows the loss.
const UNCOMMITTED_TAIL_LENGTH: usize = 200;
/// The time that the tolerable profile leaves between the repair of one control-plane fault and the next fault.
pub(super) const QUIET_PERIOD: Duration = Duration::from_secs(7);
/// The time that it leaves for a leadership transfer to complete.
const TRANSFER_PERIOD: Duration = Duration::from_millis(100);

impl Run {
    pub(super) fn inject_fault(&mut self) -> Result<(), String> {
        if self.cluster.config.zone_count > 0 && self.cluster.random.random_bool(0.3) {
            self.inject_zone_fault();
            return Ok(());
        }
        let kind = self.fault_weights.choose_weighted(&mut self.cluster.random, |(_, weight)| *weight);
        match (self.profile, kind) {
            (Profile::Unrestricted, Ok(&(kind, _))) => return self.inject_unrestricted_fault(kind),
            _ => self.inject_tolerable_fault(),
        }
        Ok(())
    }

    /// These faults undo the assumptions of an expiry in progress.
    pub(super) fn inject_racing_fault(&mut self) -> Result<(), String> {
        use Kind::*;
        let kinds =
            [Repair, Repair, Repair, Elect, Elect, StallStore, RestartWitnesses, Replay, PartitionFromStore, StopAgent];
        let kind = choose(&mut self.cluster.random, &kinds);
        self.inject_unrestricted_fault(kind)
    }

    fn inject_unrestricted_fault(&mut self, kind: Kind) -> Result<(), String> {
        let cluster = &mut self.cluster;
        let (stores, relays, hosts) = (cluster.list_stores(), cluster.list_dedicated_relays(), cluster.list_hosts());
        let witnesses = cluster.list_dedicated_witnesses();
        let ranges = [stores.clone(), 0..relays.end, hosts.clone(), 0..hosts.end, 0..hosts.end];
        let [store, relay, host, node, other] = ranges.map(|range| cluster.random.random_range(range));
        let witness = if witnesses.is_empty() { store } else { cluster.random.random_range(witnesses.clone()) };
        let (leader, exit) = (cluster.get_leader().unwrap_or(store), choose(&mut cluster.random, &EXITS));
        let servers = relays.start..witnesses.end;
        let server_mask = servers.filter(|_| cluster.random.random_bool(0.7)).fold(0, |mask, node| mask | 1 << node);
        let agent = host + if cluster.random.random_bool(0.2) { hosts.len() } else { 0 };
        let faults = match kind {
            Kind::StopAgent => vec![Fault::Stopped(agent, exit)],
            Kind::StopRelay => vec![Fault::Stopped(relay, exit)],
            Kind::StopWitness => vec![Fault::Stopped(witness, exit)],
            Kind::StopLeader => vec![Fault::Stopped(leader, exit)],
            Kind::StoreOutage => stores.map(|store| Fault::Stopped(store, exit)).collect(),
            Kind::Pause => vec![Fault::Paused(choose(&mut cluster.random, &[node, host, leader]))],
            Kind::Block => vec![Fault::Blocked(choose(&mut cluster.random, &[node, leader]), other)],
            Kind::CutRole => {
                let node = choose(&mut cluster.random, &[leader, relay, witness, host]);
                list_role_cuts(cluster, node)
            }
            Kind::IsolateHost => vec![Fault::Isolated(host)],
            Kind::IsolateNode => vec![Fault::Isolated(choose(&mut cluster.random, &[node, leader]))],
            Kind::Partition => vec![Fault::Partitioned(cluster.random.random())],
            Kind::PartitionFromStore => vec![Fault::Partitioned(1 << host | server_mask)],
            Kind::PartitionWithLeader => {
                vec![Fault::Partitioned(1 << host | 1 << leader | choose(&mut cluster.random, &[0, server_mask]))]
            }
            Kind::StallStore => {
                let stall =
                    choose(&mut cluster.random, &[Fault::StalledDisk, Fault::StalledApply, Fault::StalledProposals]);
                vec![stall(choose(&mut cluster.random, &[store, leader]))]
            }
            Kind::StallShard => vec![Fault::StalledShard(leader, host % cluster.config.shard_count)],
            Kind::StallBuilds => vec![Fault::StalledBuilds(host)],
            Kind::Stutter => return self.inject_stutter(host),
            Kind::SlowRelay => vec![Fault::SlowRelay(relay)],
            Kind::Duplicate => vec![Fault::Duplicated(host)],
            Kind::RestartWitnesses => {
                let witnesses = if witnesses.is_empty() { store..store + 1 } else { witnesses };
                witnesses
                    .filter(|&node| node == store || server_mask & 1 << node != 0)
                    .for_each(|node| cluster.restart_node(node, exit));
                Vec::new()
            }
            Kind::Elect
            | Kind::BreakLink
            | Kind::Replay
            | Kind::ForceExpiry
            | Kind::Restore
            | Kind::LoseDisks
            | Kind::ChangeLease
            | Kind::ChangeSlots
            | Kind::MoveWitness
            | Kind::Repair => {
                self.inject_instant_fault(kind, store, host, node);
                return Ok(());
            }
        };
        self.inject_for_random_duration(faults);
        Ok(())
    }

    fn inject_instant_fault(&mut self, kind: Kind, store: NodeId, host: NodeId, node: NodeId) {
        let cluster = &mut self.cluster;
        match kind {
            Kind::Elect => {
                let leader = cluster.get_leader().filter(|_| cluster.random.random_bool(0.3));
                cluster.elect_leader(leader.unwrap_or(store));
            }
            Kind::Repair => {
                for fault in cluster.list_faults() {
                    if !matches!(fault, Fault::StalledProposals(_) | Fault::StalledApply(_))
                        && cluster.random.random_bool(0.8)
                    {
                        cluster.repair(fault);
                    }
                }
            }
            Kind::ChangeLease => self.change_lease(&[500, 1_000, 2_000, 5_000]),
            Kind::ChangeSlots => {
                let witnesses = cluster.list_dedicated_witnesses();
                let count = choose(&mut cluster.random, &[0, 3, 3, 5]);
                let chosen = witnesses.choose_multiple(&mut cluster.random, count);
                if chosen.len() == count {
                    cluster.change_slots(chosen);
                }
            }
            Kind::MoveWitness => match cluster.list_dedicated_witnesses().choose(&mut cluster.random) {
                Some(witness) if cluster.random.random() => cluster.move_witness(witness),
                _ => _ = cluster.release_refused_slots(),
            },
            Kind::BreakLink => cluster.break_random_link(node),
            Kind::Replay => {
                let count = cluster.count_replayable_messages();
                let first = count.saturating_sub(choose(&mut cluster.random, &[30, 300, count]));
                for _ in 0..count.min(50) {
                    let index = cluster.random.random_range(first..count);
                    cluster.replay_message(index);
                }
            }
            Kind::ForceExpiry if cluster.is_host_stopped(host) => cluster.force_expiry(host),
            Kind::LoseDisks => match self.backup.take().filter(|image| !cluster.is_image_destroyed(image)) {
                Some(backup) => cluster.lose_disks(backup),
                None if cluster.random.random_bool(0.2) => cluster.lose_disks(cluster.take_backup()),
                None if cluster.random.random() => self.backup = cluster.fork_log(UNCOMMITTED_TAIL_LENGTH),
                None => self.backup = Some(cluster.take_backup()),
            },
            Kind::Restore => self.advance_restore(),
            _ => {}
        }
    }

    /// Takes a backup, restores one, or attests that the witnesses have been stopped since a restore.
    fn advance_restore(&mut self) {
        let cluster = &mut self.cluster;
        if cluster.random.random() && cluster.fence_unlisted_witnesses() {
            return;
        }
        let restored_backup = self.restored_backup.clone().filter(|_| cluster.random.random_bool(0.3));
        let Some(backup) = self.backup.take().or(restored_backup) else {
            self.backup = Some(cluster.take_backup());
            return;
        };
        self.restored_backup = Some(backup.clone());
        match cluster.random.random_bool(0.2) {
            true => cluster.restore_with_lease(backup, RAISED_LEASE),
            false => cluster.restore_backup(backup),
        }
    }

    fn inject_tolerable_fault(&mut self) {
        let cluster = &mut self.cluster;
        let (stores, host, exit) =
            (cluster.list_stores(), cluster.list_hosts().start, choose(&mut cluster.random, &EXITS));
        let list_failures = |node| [Fault::Stopped(node, exit), Fault::Paused(node), Fault::Isolated(node)];
        if cluster.get_time() < self.quiet_until {
            let faults = [&list_failures(host)[..], &[Fault::StalledBuilds(host), Fault::Duplicated(host)]].concat();
            let fault = choose(&mut cluster.random, &faults);
            self.inject_for_random_duration(vec![fault]);
            return;
        }
        let has_witnesses = cluster.get_state().list_dedicated_witnesses().next().is_some();
        let (relay_end, server) = (cluster.list_dedicated_relays().end, cluster.random.random_range(0..host));
        let primary = cluster.find_primary_relay(host + 1).unwrap_or(server);
        let (leader, variant) = (cluster.get_leader().unwrap_or(0), cluster.random.random_range(0..3));
        let node = choose(&mut cluster.random, &[leader, server, server, primary]);
        let faults = match cluster.random.random_range(0..10) {
            0 if has_witnesses => {
                let nodes = 0..choose(&mut cluster.random, &[stores.end, relay_end]);
                nodes.map(|node| list_failures(node)[variant]).collect()
            }
            1 if has_witnesses && variant == 0 => vec![Fault::Partitioned((1 << stores.end) - 1)],
            1 if variant == 1 => cluster.list_dedicated_witnesses().map(|node| list_failures(node)[0]).collect(),
            0 | 1 => vec![list_failures(leader)[variant]],
            2 | 3 => vec![list_failures(node)[variant]],
            4..7 => list_role_cuts(cluster, node),
            7 => vec![[Fault::StalledDisk, Fault::StalledApply, Fault::StalledProposals][variant](node % stores.end)],
            8 if variant == 1 => vec![Fault::StalledShard(leader, node % cluster.config.shard_count)],
            8 if variant == 0 => return self.change_lease(&[2_000, 5_000, 10_000]),
            _ => {
                self.quiet_until = cluster.get_time() + TRANSFER_PERIOD;
                return cluster.elect_leader((leader + 1) % stores.end);
            }
        };
        self.quiet_until = self.inject_for_random_duration(faults) + QUIET_PERIOD;
    }

    fn change_lease(&mut self, leases_ms: &[u64]) {
        let lease = Duration::from_millis(choose(&mut self.cluster.random, leases_ms));
        self.cluster.submit(Command::Lease(LeaseCommand::SetLease(lease)).into());
    }

    fn inject_stutter(&mut self, host: NodeId) -> Result<(), String> {
        for _ in 0..self.cluster.random.random_range(2..8) {
            let duration = Duration::from_millis(self.cluster.random.random_range(300..1_500));
            self.cluster.inject_for(Fault::Paused(host), duration);
            (0..3).for_each(|_| self.perform_operation());
            self.cluster.run_for(duration + Duration::from_millis(50))?;
        }
        Ok(())
    }

    /// Returns the time of the repair.
    pub(super) fn inject_for_random_duration(&mut self, faults: Vec<Fault>) -> Duration {
        let lease = self.cluster.config.lease;
        let limits = [Duration::from_millis(20), lease / 2, lease * 2, lease * 4, Duration::from_secs(20)];
        let limit = choose(&mut self.cluster.random, &limits);
        let duration = self.cluster.generate_duration(limit);
        faults.into_iter().for_each(|fault| self.cluster.inject_for(fault, duration));
        self.cluster.get_time() + duration
    }
}

fn list_role_cuts(cluster: &mut Cluster, node: NodeId) -> Vec<Fault> {
    let roles = [
        cluster.list_stores(),
        cluster.list_dedicated_relays(),
        cluster.list_dedicated_witnesses(),
        cluster.list_hosts(),
    ];
    let (peers, directions) = (choose(&mut cluster.random, &roles), choose(&mut cluster.random, &[0..1, 1..2, 0..2]));
    peers
        .flat_map(|peer| [Fault::Blocked(node, peer), Fault::Blocked(peer, node)][directions.clone()].to_vec())
        .collect()
}
