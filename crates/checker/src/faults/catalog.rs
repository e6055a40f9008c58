//! The kinds of fault.

use std::fmt;

use anyhow::{Result, anyhow, ensure};
use epochwall_harness::cluster::ClusterConfig;

use crate::load::MigrationStep;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Kill,
    Stop,
    Pause,
    Partition,
    PartitionInbound,
    PartitionOutbound,
    /// A kill that also removes the stores' memory-backed files.
    PowerLoss,
    /// Of several stores, all lose power and the first also loses its disk.
    EmptyDisk,
    OldDisk,
    /// One file of the disk is truncated, or has one byte inverted.
    DamagedDisk,
    /// The store's next synchronization of its log does not return.
    StalledDisk,
    /// The same under a flood of writes, until the store refuses some for overload.
    StalledDiskAndFlood,
    /// Writes fail, also after a restart halfway through the fault.
    FullDisk,
    /// A planned change of the leader, to the chosen follower.
    Transfer,
    /// The store is removed from the voters and keeps running. It is then added again with an empty disk.
    RemoveVoter,
    /// A second agent process takes the session over.
    TakeOver,
    /// A second agent runs with the host's certificate.
    Duplicate,
    /// The same while the first agent is paused. Both run for a while after it resumes.
    PauseAndDuplicate,
    /// A minority of the stores falls behind, and the others return with empty disks. If the store then stops, an
    /// operator starts a new history.
    EmptyMajority,
    /// The same with old disks.
    OldMajority,
    /// An earlier backup is restored. The hosts among the nodes are cut off meanwhile.
    Restore,
    /// The same after the lease was raised above the backup's.
    RestoreShorterLease,
    /// A zone with its own witnesses is cut off. An operator then stops those, and fences the zone.
    Fence,
}

impl Action {
    pub fn rolls_stores_back(self) -> bool {
        matches!(self, Self::EmptyMajority | Self::OldMajority | Self::Restore | Self::RestoreShorterLease)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    Leader,
    Follower,
    StoreMajority,
    AllStores,
    /// With a step, the relay of the migration's source or target.
    Relay,
    AllRelays,
    StoresAndRelays,
    StoresAndHost,
    Witness,
    WitnessMajority,
    AllWitnesses,
    StoresAndWitness,
    StoresAndWitnessMajority,
    /// Under a partition, the rack reaches only a deposed leader and that relay.
    LeaderRelayAndRack,
    /// Under a partition, the rack's leases can still be renewed, so its sessions must not expire.
    WitnessMajorityAndRack,
    /// Under a partition, the rack reaches too few witnesses to keep its leases.
    WitnessMinorityAndRack,
    AllNodes,
    Host,
    Rack,
    Source,
    Target,
    /// Every node in the zone of the leader, or of a follower.
    LeaderZone,
    FollowerZone,
    // In these scopes a partition cuts only the links between the two parts of the name.
    LeaderToFollower,
    LeaderToRelay,
    LeaderToRelays,
    LeaderToWitnesses,
    StoresToRelays,
    StoresToWitnesses,
    RelayToStores,
    RelayToHosts,
    WitnessToStores,
    WitnessToHosts,
    /// The relay is the one that the host uses.
    HostToRelay,
    HostToRelays,
    HostToStores,
    HostToWitnesses,
    /// The host keeps only its witnesses.
    HostToRelaysAndStores,
    /// The host keeps only its relays.
    HostToWitnessesAndStores,
    SourceToTarget,
}

#[derive(Clone, Copy, Debug)]
pub struct FaultKind {
    pub action: Action,
    pub scope: Scope,
    pub step: Option<MigrationStep>,
}

impl Scope {
    pub fn is_zone(self) -> bool {
        matches!(self, Self::LeaderZone | Self::FollowerZone)
    }

    pub fn has_only_hosts(self) -> bool {
        matches!(self, Self::Host | Self::Rack | Self::Source | Self::Target | Self::SourceToTarget)
    }
}

/// Such as `kill:leader` or `pause:source:cutover`.
impl fmt::Display for FaultKind {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(output, "{}:{}", format_variant(self.action), format_variant(self.scope))?;
        self.step.map_or(Ok(()), |step| write!(output, ":{}", format_variant(step)))
    }
}

/// Returns the variant's name in kebab case.
fn format_variant(variant: impl fmt::Debug) -> String {
    let mut name = String::new();
    for character in format!("{variant:?}").chars() {
        name.extend((character.is_uppercase() && !name.is_empty()).then_some('-'));
        name.push(character.to_ascii_lowercase());
    }
    name
}

/// Returns the kinds with the given names, or all if there are none.
pub fn select_kinds(names: &[String]) -> Result<Vec<FaultKind>> {
    let mut kinds = list_kinds();
    let known_names: Vec<_> = kinds.iter().map(FaultKind::to_string).collect();
    for name in names {
        ensure!(known_names.contains(name), "unknown fault kind {name:?}; the kinds are {}", known_names.join(", "));
    }
    kinds.retain(|kind| names.is_empty() || names.contains(&kind.to_string()));
    Ok(kinds)
}

/// Removes the kinds that need zones, or zone witnesses, from a cluster without them. Fails if the user named one.
pub fn check_zone_support(kinds: &mut Vec<FaultKind>, config: &ClusterConfig, are_kinds_named: bool) -> Result<()> {
    let has_zones = config.hosts.iter().all(|host| host.zone.is_some());
    let find_missing_option = |kind: &FaultKind| match kind.action {
        Action::Fence => (!config.options.has_zone_witnesses).then_some("--zone-witnesses"),
        _ => (kind.scope.is_zone() && !has_zones).then_some("--zones"),
    };
    for kind in kinds.iter().filter(|_| are_kinds_named) {
        find_missing_option(kind).map_or(Ok(()), |option| Err(anyhow!("the fault kind {kind} needs {option}")))?;
    }
    kinds.retain(|kind| find_missing_option(kind).is_none());
    Ok(())
}

fn list_kinds() -> Vec<FaultKind> {
    use Action::*;
    use MigrationStep::*;
    let basic = &[Kill, Pause, Partition][..];
    let without_disks = &[Kill, Stop, Pause, Partition, PartitionInbound, PartitionOutbound][..];
    let with_disks = &[without_disks, &[EmptyDisk, OldDisk]].concat()[..];
    let store_actions = &[with_disks, &[PowerLoss, DamagedDisk, StalledDisk, FullDisk]].concat()[..];
    let partitions = &[Partition, PartitionInbound, PartitionOutbound][..];
    let zone_actions = &[partitions, &[Kill, Pause, PowerLoss, Fence]].concat()[..];
    let untimed = [
        (Scope::Leader, store_actions),
        (Scope::Follower, store_actions),
        (Scope::Leader, &[RemoveVoter]),
        (Scope::Follower, &[RemoveVoter, Transfer]),
        (Scope::StoreMajority, &[Kill, Pause, PowerLoss, StalledDisk, FullDisk, StalledDiskAndFlood]),
        (Scope::AllStores, store_actions),
        (Scope::Relay, without_disks),
        (Scope::AllRelays, basic),
        (Scope::AllStores, &[EmptyMajority, OldMajority, Restore]),
        (Scope::StoresAndHost, &[EmptyMajority, OldMajority, Restore, RestoreShorterLease]),
        (Scope::StoresAndRelays, basic),
        (Scope::Witness, without_disks),
        (Scope::WitnessMajority, without_disks),
        (Scope::AllWitnesses, basic),
        (Scope::StoresAndWitness, &[Kill, Pause]),
        (Scope::StoresAndWitnessMajority, &[Kill, Pause]),
        (Scope::LeaderRelayAndRack, partitions),
        (Scope::WitnessMajorityAndRack, partitions),
        (Scope::WitnessMinorityAndRack, partitions),
        (Scope::AllNodes, &[PowerLoss]),
        (Scope::Host, with_disks),
        (Scope::Host, &[FullDisk, TakeOver, Duplicate, PauseAndDuplicate]),
        (Scope::Rack, without_disks),
        (Scope::Rack, &[TakeOver]),
        (Scope::LeaderZone, zone_actions),
        (Scope::FollowerZone, zone_actions),
    ];
    let links = [
        Scope::LeaderToFollower,
        Scope::LeaderToRelay,
        Scope::LeaderToRelays,
        Scope::LeaderToWitnesses,
        Scope::StoresToRelays,
        Scope::StoresToWitnesses,
        Scope::RelayToStores,
        Scope::RelayToHosts,
        Scope::WitnessToStores,
        Scope::WitnessToHosts,
        Scope::HostToRelay,
        Scope::HostToRelays,
        Scope::HostToStores,
        Scope::HostToWitnesses,
        Scope::HostToRelaysAndStores,
        Scope::HostToWitnessesAndStores,
    ];
    let mut kinds = Vec::new();
    for (scope, actions) in untimed.into_iter().chain(links.map(|scope| (scope, partitions))) {
        kinds.extend(actions.iter().map(|&action| FaultKind { action, scope, step: None }));
    }
    let host_actions = &[Kill, Pause, Partition, TakeOver][..];
    let timed = [
        (Scope::Leader, &[Kill, Pause, Partition, StalledDisk][..]),
        (Scope::Follower, &[StalledDisk, Transfer]),
        (Scope::Relay, basic),
        (Scope::Source, host_actions),
        (Scope::Target, host_actions),
        (Scope::SourceToTarget, partitions),
    ];
    for (scope, actions) in timed {
        for step in [Prepare, Staged, Release, Cutover, Abort] {
            kinds.extend(actions.iter().map(|&action| FaultKind { action, scope, step: Some(step) }));
        }
    }
    kinds
}
