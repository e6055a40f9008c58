//! Linearizability and durability.
//!
//! Each read is true of a range of revisions. That range must reach the greatest revision that any response had shown
//! before the read was sent, and each write must get a greater one.

use std::collections::HashMap;
use std::ops::Range;

use super::Report;
use super::maximum::RunningMaximum;
use super::model::{Content, Model, VmModel};
use crate::history::{History, Probe, Promise, Read, ReadValue, Time, VmSpecification, VmValue, format_time};
use crate::rules::{Padding, compute_digest};

/// The revisions `start..end`, of which the first was written by a call sent at `sent`.
#[derive(Clone, Copy)]
struct Validity {
    start: u64,
    sent: Time,
    end: u64,
}

impl Validity {
    fn start_at(&mut self, revision: u64, sent: Time) {
        self.start = self.start.max(revision);
        self.sent = self.sent.max(sent);
    }

    fn end_at(&mut self, revision: Option<u64>) {
        self.end = self.end.min(revision.unwrap_or(u64::MAX));
    }
}

#[derive(Default)]
struct PaddingDigests {
    policies: HashMap<Padding, u64>,
    sets: HashMap<Range<u32>, u64>,
}

impl PaddingDigests {
    fn compute_content_digest(&mut self, content: &Content) -> u64 {
        match content {
            Content::Policy(policy) => {
                let digest =
                    self.policies.entry(policy.padding).or_insert_with(|| compute_digest(policy.padding.iter_rules()));
                digest.wrapping_add(compute_digest(policy.rules.iter().map(|rule| &**rule)))
            }
            Content::Set(set) => {
                let digest = self.sets.entry(set.padding.clone()).or_insert_with(|| compute_digest(set.iter_padding()));
                digest.wrapping_add(compute_digest(&set.prefixes))
            }
            Content::FleetPolicies(list) => list.compute_digest(),
        }
    }
}

const ALWAYS: Validity = Validity { start: 0, sent: 0, end: u64::MAX };

/// The revisions that reads and gates have shown.
#[derive(Default)]
pub struct Observations<'a> {
    reads: Vec<(&'a Read, Validity)>,
    probed_versions: Vec<(Time, u64)>,
    padding_digests: PaddingDigests,
}

impl<'a> Observations<'a> {
    /// Reports each read of the model's shard that no revision explains.
    pub fn add_reads(&mut self, history: &'a History, model: &Model, report: &mut Report) {
        for read in history.reads.iter().filter(|read| model.shard.contains(&read.object)) {
            match find_validity(model, read, &mut self.padding_digests) {
                Some(validity) if validity.start < validity.end && validity.sent <= read.received => {
                    self.reads.push((read, validity))
                }
                _ => report.add_violation(
                    get_promise(read),
                    read.received,
                    "no committed write explains the value",
                    read,
                ),
            }
        }
    }

    /// A host applies only committed changes. `probes` are those of one VM.
    pub fn add_probes(&mut self, vm: &VmModel, probes: &[&Probe]) {
        self.probed_versions.extend(probes.iter().filter_map(|probe| {
            let version = probe.get_open_reply()?.version;
            vm.find_state_index(version).map(|_| (probe.received, version))
        }));
    }

    pub fn check_order(self, history: &History, report: &mut Report) {
        let Self { reads, probed_versions, .. } = self;
        let commits = history.writes.iter().filter_map(|write| write.commit);
        let known_revisions = RunningMaximum::new(
            (commits.map(|commit| (commit.received, commit.revision)))
                .chain(reads.iter().map(|(read, validity)| (read.received, validity.start)))
                .chain(probed_versions),
        );
        let find_excess = |sent, end| {
            let (time, revision) = known_revisions.find_before(sent).filter(|(_, revision)| *revision >= end)?;
            Some(format!("revision {revision} was known to be committed at {}", format_time(time)))
        };
        for (read, validity) in reads {
            if let Some(excess) = find_excess(read.sent, validity.end) {
                let reason = format!("revision {} replaced this value, and {excess}", validity.end);
                report.add_violation(get_promise(read), read.received, &reason, read);
            }
        }
        for (write, commit) in history.writes.iter().filter_map(|write| Some((write, write.commit?))) {
            // The model has verified that such a write changed nothing.
            let is_restored = history.restores.iter().any(|restore| restore.revision == commit.revision);
            if let Some(excess) = find_excess(write.sent, commit.revision).filter(|_| !is_restored) {
                report.add_violation(Promise::Durability, commit.received, &excess, write);
            }
        }
    }
}

fn get_promise(read: &Read) -> Promise {
    if read.is_final { Promise::Durability } else { Promise::Linearizability }
}

fn find_validity(model: &Model, read: &Read, padding_digests: &mut PaddingDigests) -> Option<Validity> {
    let object_states = model.objects.get(&read.object).map_or(&[][..], Vec::as_slice);
    let mut validity = ALWAYS;
    match &read.value {
        ReadValue::NoPolicy => validity.end_at(object_states.first().map(|state| state.revision)),
        ReadValue::Policy { version, digest } => {
            // A restore repeats a version.
            let index =
                object_states.iter().rposition(|state| state.version == *version && state.sent <= read.received)?;
            let state = &object_states[index];
            (padding_digests.compute_content_digest(&state.content) == *digest).then_some(())?;
            validity.start_at(state.revision, state.sent);
            validity.end_at(object_states.get(index + 1).map(|state| state.revision));
        }
        ReadValue::NoVm => {
            // Any absence explains the read, so the latest one that can is the one to test.
            let states = model.vms.get(&read.object).map_or(&[][..], |vm| &vm.states);
            let deletion = states.iter().rposition(|state| state.incarnation.is_none() && state.sent <= read.received);
            validity.end_at(states.get(deletion.map_or(0, |index| index + 1)).map(|state| state.revision));
        }
        ReadValue::Vm(value) => return find_vm_validity(model.vms.get(&read.object)?, value),
    }
    Some(validity)
}

fn find_vm_validity(vm: &VmModel, value: &VmValue) -> Option<Validity> {
    let index = vm.find_state_index(value.version)?;
    let state = &vm.states[index];
    let VmSpecification { policies, second_nic, is_observed, .. } = &*state.specification;
    let is_equal = (policies, second_nic, is_observed) == (&value.policies, &value.second_nic, &value.is_observed);
    let incarnation = state.incarnation.filter(|_| is_equal)?;
    let mut validity = ALWAYS;
    validity.start_at(state.revision, state.sent);
    validity.end_at(vm.states.get(index + 1).map(|state| state.revision));
    let mut later_grants = vm.grants.range(value.latest_epoch.checked_add(1)?..).map(|(_, grant)| grant);
    validity.end_at(later_grants.find(|grant| grant.incarnation >= incarnation).map(|grant| grant.revision));
    let mut unplacements = vm.unplacements.iter().filter(|unplacement| unplacement.incarnation == incarnation);
    validity.end_at(unplacements.clone().find(|later| later.epoch > value.latest_epoch).map(|later| later.revision));
    if let Some(unplacement) = unplacements.find(|unplacement| unplacement.epoch == value.latest_epoch) {
        validity.start_at(unplacement.revision, unplacement.sent);
        return (value.host.is_none() && value.staged_epoch.is_none()).then_some(validity);
    }
    if value.latest_epoch == 0 {
        return (value.host.is_none() && value.staged_epoch.is_none()).then_some(validity);
    }
    let grant = vm.grants.get(&value.latest_epoch).filter(|grant| grant.incarnation == incarnation)?;
    validity.start_at(grant.revision, grant.sent);
    let expected_epoch = match (grant.staging.filter(|staging| !staging.is_recovered()), value.staged_epoch) {
        (None, None) => value.latest_epoch,
        (Some(staging), None) => {
            let (revision, sent) = staging.resolution?;
            validity.start_at(revision, sent);
            value.latest_epoch
        }
        (Some(staging), Some(epoch)) if epoch == value.latest_epoch => {
            validity.end_at(staging.resolution.map(|(revision, _)| revision));
            // A migration that has lost its source shows no host.
            if value.host.is_none() {
                return Some(validity);
            }
            staging.source_epoch
        }
        _ => return None,
    };
    (value.epoch == expected_epoch && value.host.as_ref() == Some(&vm.grants[&expected_epoch].host)).then_some(validity)
}
