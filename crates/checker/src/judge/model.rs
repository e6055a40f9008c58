//! Replays the committed writes into the sequence of states and grants that each VM may show.
//!
//! The reported revisions only propose an order. `reads` verifies that order against real time and every read.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::IpAddr;
use std::sync::Arc;

use epochwall_policy::Id;

use super::dependencies::Dependency;
use super::restore_gaps::RestoredTables;
use super::shards::Shard;
use crate::history::{
    Commit, FleetList, History, NEVER, Operation, Promise, ReadValue, Restore, Time, VmSpecification, Write,
};
use crate::rules::{PolicyContent, SetContent, VmRules};

#[derive(Clone)]
pub enum Content {
    Policy(Arc<PolicyContent>),
    Set(Arc<SetContent>),
    FleetPolicies(Arc<FleetList>),
}

#[derive(Clone)]
pub struct ObjectState {
    pub revision: u64,
    /// Differs from `revision` after a restore.
    pub version: u64,
    pub sent: Time,
    pub content: Content,
}

/// One version of a VM's rules, or its deletion.
pub struct VmState {
    pub revision: u64,
    pub sent: Time,
    /// The revision that created the VM, which tells it from another with the same id. `None` for a deletion.
    pub incarnation: Option<u64>,
    /// The kind of object whose change produced this version.
    pub cause: &'static str,
    pub specification: Arc<VmSpecification>,
    pub rules: VmRules,
    /// When a change that replaces this state was first acknowledged.
    pub obsolete_from: Time,
}

pub struct Grant {
    pub host: Id,
    pub incarnation: u64,
    pub revision: u64,
    pub sent: Time,
    pub staging: Option<Staging>,
    /// When the call was sent that lets the gate open.
    pub may_open_from: Time,
    /// When a response confirmed that the gate is open.
    pub confirmed_open: Option<Time>,
    /// When the source confirmed a local release to this grant.
    pub confirmed_release: Option<Time>,
    /// When the call was sent that lets the host stop forwarding.
    pub may_close_from: Time,
    /// When a later placement or a deletion was first acknowledged.
    pub fenced_from: Time,
    /// The first epoch of those that share a connection table.
    pub table_epoch: u64,
}

#[derive(Clone, Copy)]
pub struct Staging {
    /// The epoch that names the migration.
    pub epoch: u64,
    /// The epoch under which the source forwards. After a recovery it is later than `epoch`.
    pub source_epoch: u64,
    /// When the call was sent that began the migration.
    pub sent: Time,
    /// When that call was acknowledged.
    pub confirmed: Time,
    /// The revision and send time of the write that ended the migration.
    pub resolution: Option<(u64, Time)>,
}

#[derive(Default)]
pub struct VmModel {
    pub states: Vec<VmState>,
    pub grants: BTreeMap<u64, Grant>,
    /// Oldest first.
    pub unplacements: Vec<Unplacement>,
    pub lost_sources: Vec<LostSource>,
    pub restores: Vec<RestoredTables>,
}

/// From `revision` on, the VM has no host, and the latest epoch `epoch`.
#[derive(Clone, Copy)]
pub struct Unplacement {
    pub incarnation: u64,
    /// Differs from `revision` after a restore.
    pub epoch: u64,
    pub revision: u64,
    pub sent: Time,
}

/// The store treated a migration's source as having lost its session between these times.
#[derive(serde::Serialize)]
pub struct LostSource {
    pub host: Id,
    pub from: Time,
    pub until: Time,
}

/// What changed the store's state at one revision.
#[derive(Clone, Copy)]
pub enum Event<'a> {
    Restore(&'a Restore),
    Write(&'a Write, Commit),
    /// No recorded call issued this epoch of the VM, which a read, a list of connections, a flow record or a gate first showed at this time.
    Recovery(&'a Id, Time),
}

#[derive(Default)]
pub struct Model {
    pub shard: Shard,
    pub objects: HashMap<Id, Vec<ObjectState>>,
    /// The current members of each policy's group.
    pub(super) groups: HashMap<Id, Arc<SetContent>>,
    /// For each policy, the VMs that now contribute each address to its group.
    pub(super) member_vms: HashMap<Id, BTreeMap<IpAddr, HashSet<Id>>>,
    /// The VMs of `shard`. During the replay also the others, with only the states of their own writes.
    pub vms: HashMap<Id, VmModel>,
    /// For each dependency, the shard's VMs that have ever had it, each with the index of its last state that does.
    pub(super) dependents: HashMap<Dependency, HashMap<Id, usize>>,
}

impl Model {
    pub fn build<'a>(history: &History, events: &[(u64, Event<'a>)], shard: Shard) -> (Self, Rejections<'a>) {
        let mut release_times = HashMap::new();
        for release in &history.releases {
            let time = release_times.entry(release.epoch).or_insert(NEVER);
            *time = release.sent.min(*time);
        }
        let (mut model, mut rejections) = (Self { shard, ..Self::default() }, Rejections::new());
        let mut revisions: HashSet<_> = history.restores.iter().map(|restore| restore.revision).collect();
        for (event_index, &(revision, event)) in events.iter().enumerate() {
            let (write, commit) = match event {
                Event::Write(write, commit) => (write, commit),
                Event::Restore(restore) => {
                    model.apply_restore(restore, history);
                    continue;
                }
                Event::Recovery(vm_id, time) => {
                    if let Some(vm) = model.vms.get_mut(vm_id) {
                        vm.recover_source(revision, time);
                    }
                    continue;
                }
            };
            if model.is_unchanged_since_restore(write, commit, history) {
                continue;
            }
            let result = match revisions.insert(commit.revision) {
                true => model.apply_write(write, commit, &release_times),
                false => Err((Promise::Durability, "another write has the same revision")),
            };
            if let Err(rejection) = result {
                rejections.insert(event_index, (write, commit, rejection));
            }
        }
        model.vms.retain(|vm_id, _| shard.contains(vm_id));
        for release in &history.releases {
            if let Some(grant) = model.vms.get_mut(&release.vm).and_then(|vm| vm.grants.get_mut(&release.epoch)) {
                grant.confirmed_release = release.confirmed;
            }
        }
        for vm in model.vms.values_mut() {
            for index in (1..vm.states.len()).rev() {
                vm.states[index - 1].obsolete_from =
                    vm.states[index - 1].obsolete_from.min(vm.states[index].obsolete_from);
            }
        }
        (model, rejections)
    }

    fn apply_write(&mut self, write: &Write, commit: Commit, release_times: &HashMap<u64, Time>) -> WriteResult {
        match &write.operation {
            operation @ (Operation::PutPolicy { .. }
            | Operation::PatchPolicy { .. }
            | Operation::PutSet(_)
            | Operation::PatchSet { .. }
            | Operation::PutFleetPolicies(_)) => self.write_objects(write, commit, [(&write.object, operation)])?,
            Operation::Transaction(writes) => {
                self.write_objects(write, commit, writes.iter().map(|(id, operation)| (id, operation)))?;
            }
            Operation::PutVm(specification) => {
                let incarnation = self.vms.get(&write.object).and_then(VmModel::get_incarnation);
                self.change_vm(write, commit, incarnation.or(Some(commit.revision)), specification)?;
            }
            Operation::DeleteVm => {
                self.change_vm(write, commit, None, &VmSpecification::default())?;
                self.vms.entry(write.object.clone()).or_default().revoke_grants(write, commit, u64::MAX);
            }
            _ => self.vms.entry(write.object.clone()).or_default().apply_placement(write, commit, release_times)?,
        }
        Ok(())
    }
}

/// Returns the events in the order of their revisions.
pub fn list_events(history: &History) -> Vec<(u64, Event<'_>)> {
    let restores = history.restores.iter().map(|restore| (restore.revision, Event::Restore(restore)));
    let commits = history.writes.iter().filter_map(|write| Some((write, write.commit?)));
    let writes = commits.map(|(write, commit)| (commit.revision, Event::Write(write, commit)));
    let mut events: Vec<_> = restores.chain(writes).collect();
    let revisions: HashSet<_> = events.iter().map(|(revision, _)| *revision).collect();
    let probed_epochs =
        history.probes.iter().filter_map(|probe| Some((probe.get_open_reply()?.epoch, &probe.vm, probe.received)));
    let listed_epochs = history.listings.iter().map(|listing| (listing.epoch, &listing.vm, listing.received));
    let logged_epochs = history.flows.iter().map(|flow| (flow.epoch, &flow.vm, history.end));
    let read_epochs = history.reads.iter().filter_map(|read| match &read.value {
        ReadValue::Vm(value) => {
            Some([value.epoch, value.latest_epoch].map(|epoch| (epoch, &read.object, read.received)))
        }
        _ => None,
    });
    let mut recoveries: Vec<_> = probed_epochs
        .chain(listed_epochs)
        .chain(logged_epochs)
        .chain(read_epochs.flatten())
        .filter(|(epoch, ..)| !revisions.contains(epoch))
        .collect();
    recoveries.sort();
    recoveries.dedup_by_key(|(epoch, ..)| *epoch);
    events.extend(recoveries.into_iter().map(|(epoch, vm_id, time)| (epoch, Event::Recovery(vm_id, time))));
    events.sort_by_key(|(revision, _)| *revision);
    events
}

/// Why the store should have refused a write that it committed.
pub type Rejection = (Promise, &'static str);
/// By the index of the write's event.
pub type Rejections<'a> = BTreeMap<usize, (&'a Write, Commit, Rejection)>;
pub type WriteResult = Result<(), Rejection>;

impl VmModel {
    pub fn find_state_index(&self, version: u64) -> Option<usize> {
        self.states.binary_search_by_key(&version, |state| state.revision).ok()
    }

    pub fn get_incarnation(&self) -> Option<u64> {
        self.states.last()?.incarnation
    }
}
