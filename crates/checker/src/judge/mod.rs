//! Judges a history offline.

mod adoptions;
mod availability;
mod connections;
mod dependencies;
mod exclusion;
mod floods;
mod flow_logs;
mod gaps;
mod grants;
mod listings;
mod maximum;
mod model;
mod reads;
mod report;
mod restore_gaps;
mod restores;
mod safety;
mod shards;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};

use parking_lot::Mutex;
use rayon::prelude::*;
pub use report::Report;

use self::availability::Outages;
use self::model::{Model, VmModel, list_events};
use self::reads::Observations;
use self::shards::{Shard, choose_shard_count};
use crate::history::{History, NEVER, Operation, Promise, Write};

pub fn judge_history(history: History) -> Report {
    let shard_count = choose_shard_count(history.settings.host_count);
    judge_in_shards(history, shard_count)
}

/// The report does not depend on `shard_count`.
fn judge_in_shards(mut history: History, shard_count: u64) -> Report {
    let mut report = Report::new(&history);
    check_completion(&history, &mut report);
    floods::check_floods(&history, &mut report);
    merge_unchanged_vm_writes(&mut history);
    // A write of unknown outcome may explain anything that follows it. It is a violation by itself.
    let horizon = history.writes.iter().filter(|write| is_unresolved(write)).map(|write| write.sent).min();
    history.probes.retain(|probe| probe.received < horizon.unwrap_or(NEVER));
    history.reads.retain(|read| read.received < horizon.unwrap_or(NEVER));
    history.listings.retain(|listing| listing.received < horizon.unwrap_or(NEVER));
    history.flows.retain(|_| horizon.is_none());

    exclusion::check_history(&history, &mut report);
    flow_logs::check_sequences(&history, &mut report);
    let (events, outages, unknown_vm) = (list_events(&history), Outages::new(&history), VmModel::default());
    adoptions::check_adoptions(&history, &outages, &mut report);
    let mut probes_by_vm = HashMap::<_, Vec<_>>::new();
    history.probes.iter().for_each(|probe| probes_by_vm.entry(&probe.vm).or_default().push(probe));
    let mut flows_by_vm = HashMap::<_, Vec<_>>::new();
    for flow in &history.flows {
        flows_by_vm.entry(&flow.vm).or_default().push(flow);
        probes_by_vm.entry(&flow.vm).or_default();
    }
    for adoption in &history.adoptions {
        let flows = flows_by_vm.remove(&adoption.vm).unwrap_or_default();
        adoptions::check_flows(adoption, &flows, &history, &outages, &mut report);
    }
    let mut listings_by_vm = HashMap::<_, Vec<_>>::new();
    for listing in &history.listings {
        listings_by_vm.entry(&listing.vm).or_default().push(listing);
        probes_by_vm.entry(&listing.vm).or_default();
    }
    // Every shard replays every write, so several may reject the same one.
    let (mut observations, mut rejections) = (Observations::default(), BTreeMap::new());
    let results = Mutex::new((&mut report, &mut observations, &mut rejections));
    (0..shard_count).into_par_iter().for_each(|index| {
        let shard = Shard { index, count: shard_count };
        let (model, shard_rejections) = Model::build(&history, &events, shard);
        let (report, observations, rejections) = &mut *results.lock();
        rejections.extend(shard_rejections);
        observations.add_reads(&history, &model, report);
        availability::check_sanctions(&history, &model, report);
        for (vm_id, probes) in probes_by_vm.iter().filter(|(vm_id, _)| shard.contains(vm_id)) {
            let vm = model.vms.get(*vm_id).unwrap_or(&unknown_vm);
            observations.add_probes(vm, probes);
            safety::check_probes(vm, probes, &history.faults, &outages, report);
            availability::check_probes(vm, probes, &outages, report);
            connections::check_probes(vm, probes, &outages, report);
            listings::check_listings(vm, listings_by_vm.get(vm_id).map_or(&[], Vec::as_slice), probes, report);
            if horizon.is_none() {
                flow_logs::check_flows(vm, flows_by_vm.get(vm_id).map_or(&[], Vec::as_slice), probes, &outages, report);
            }
        }
    });
    for (write, commit, (promise, reason)) in rejections.into_values() {
        report.add_violation(promise, commit.received, reason, write);
    }
    observations.check_order(&history, &mut report);
    if report.counts.forwarded_probes == 0 {
        report.add_violation(Promise::P6, history.end, "no probe was forwarded", &history.settings);
    }
    report.select_examples();
    report
}

/// A `PutVm` that repeats the VM's previous one changes nothing and returns that one's revision. Its acknowledgement
/// counts as that write's too.
fn merge_unchanged_vm_writes(history: &mut History) {
    history.writes.sort_by_key(|write| write.sent);
    let (mut writes, mut previous_indexes) = (Vec::<Write>::new(), HashMap::new());
    for write in std::mem::take(&mut history.writes) {
        if let (Some(commit), Operation::PutVm(_) | Operation::DeleteVm) = (write.commit, &write.operation) {
            if let Some(previous) = previous_indexes.get(&write.object).map(|index: &usize| &mut writes[*index])
                && matches!((&previous.operation, &write.operation), (Operation::PutVm(left), Operation::PutVm(right)) if left == right)
                && previous.commit.is_some_and(|other| other.revision == commit.revision)
                && !history
                    .restores
                    .iter()
                    .any(|restore| restore.revision > commit.revision && restore.sent < commit.received)
            {
                previous.acknowledged = previous.acknowledged.into_iter().chain(write.acknowledged).min();
                continue;
            }
            previous_indexes.insert(write.object.clone(), writes.len());
        }
        writes.push(write);
    }
    history.writes = writes;
}

fn is_unresolved(write: &Write) -> bool {
    write.commit.is_none() && write.refusal.is_none()
}

/// Such a patch may remove a prefix that the restore has already removed, and is then refused.
fn is_patch_of_restored_set(write: &Write, history: &History) -> bool {
    let earlier_writes = history.writes.iter().filter(|other| other.object == write.object && other.sent < write.sent);
    let base_revision = earlier_writes.filter_map(|other| Some(other.commit?.revision)).max();
    matches!(write.operation, Operation::PatchSet { .. })
        && history.restores.iter().any(|restore| {
            base_revision.is_some_and(|revision| restore.source_revision < revision && revision < restore.revision)
        })
}

fn check_completion(history: &History, report: &mut Report) {
    for write in &history.writes {
        let is_rule_write = write.operation.is_policy_write()
            || matches!(
                write.operation,
                Operation::PutSet(_)
                    | Operation::PatchSet { .. }
                    | Operation::PutFleetPolicies(_)
                    | Operation::Transaction(_)
            );
        // A placement may wait for a dead host, so the load gives up on it and places the VM elsewhere.
        let must_be_acknowledged =
            is_rule_write || matches!(write.operation, Operation::PutVm(_) | Operation::DeleteVm);
        let (promise, reason) = match (write.commit, &write.refusal) {
            (None, None) => (Promise::Recovery, "the write was neither committed nor refused"),
            (Some(_), Some(_)) => (Promise::Durability, "the repeat of a committed write was refused"),
            (None, Some(_)) if is_rule_write && !is_patch_of_restored_set(write, history) => {
                (Promise::Linearizability, "a valid write was refused")
            }
            (Some(_), None) if must_be_acknowledged && write.acknowledged.is_none() && !write.is_abandoned => {
                (Promise::Recovery, "the write was never acknowledged")
            }
            _ => continue,
        };
        report.add_violation(promise, write.sent, reason, write);
    }
}
